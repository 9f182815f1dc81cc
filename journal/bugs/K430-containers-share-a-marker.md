# K430: A holder's marker refused the clients of another container

- **Found by** the tester of the lock fixes, a model. It is a regression from the fix of K288.
- **Symptom.** Two PID namespaces started within 10 ms. While the first process of one held a lock, all opens in the other were refused as stale.
- **Cause.** The marker's offset was a hash of the innermost pid and the start time, which both had in common.
- **Fix.** The host computes the offset from the pid that it sees, and sends it in the handshake. The library no longer reads `/proc`.
- **Cost.** `reply_host_time` has a second field. An earlier library ignores it, and with an earlier host the library sets no marker.
- **Test.** `test_marker_of_one_pid_namespace_refuses_no_client_of_another` in `tests/cluster/test_lost_locks.py`.
