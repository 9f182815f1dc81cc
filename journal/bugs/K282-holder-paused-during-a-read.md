# K282: A lock holder that was paused for 1.3 s during a read got a false `LOCK_LOST`

- **Found by** the third hosts tester, a model. It is a regression from the fix of K228.
- **Symptom.** 2 or 3 of 10 holders that read 4 MiB at a time lost their locks after SIGCONT, on a healthy host.
- **Cause.** The host sent no promise behind the unread reply, and the library waited for a current one only if the last had ended over 1 s ago.
- **Fix.** The library also waits if input for a running call arrives after the promise's end. For a client that resumes just before that end, the host queues one more promise halfway through the last.
- **Cost.** In that state a real loss is reported up to 1 s later. No call succeeds meanwhile.
- **Test.** `test_holder_that_is_paused_during_a_read_keeps_its_locks` in `tests/cluster/test_unread_promises.py`.
