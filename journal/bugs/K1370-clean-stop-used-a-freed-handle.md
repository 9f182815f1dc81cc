# K1370: A host crashed during its clean stop

- **Found by** the simulator's random operator, in one of its first 300 seeds.
- **Symptom.** A client had a waiting write, as a successor has before its handover, and had not yet received a large read. The stop withdrew the write, and the host then died of SIGSEGV, so it was fenced instead of stopped.
- **Cause.** `ClientConnection::close_disk` freed the disk's handle, but `Transmission` kept its pointer. While the reply was still queued, `has_unrelayed_reply` called the freed handle. A fence and a move already cleared that pointer.
- **Fix.** The close clears it too. No other place frees the handle of a connection that transmits.
- **Cost.** None.
- **Test.** `test_host_stops_cleanly_with_a_waiting_write_and_a_large_read` in `tests/cluster/test_unrelayed_replies.py`.
