# K50: A slow metrics client or a blocked log made a stop take 70 s

- **Found by** the stress tester, a model.
- **Symptom.** The node logged `stopped`, and lived until its alarm. The slow client also blocked all scrapes.
- **Cause.** The metrics thread had a timeout for each read only, and the stop joined it. A static destructor joined the log's blocked thread.
- **Fix.** A request has 1 s and a connection 10 s in all, and both end when the server stops. If the log is still blocked 1 s after a clean stop, the process exits without its static destructors.
- **Cost.** The last messages of a blocked log are lost.
- **Tests.** `test_endless_request_is_disconnected[slow]` and `test_stop_does_not_wait_for_a_blocked_log` in `tests/cluster/test_metrics_port.py`.
