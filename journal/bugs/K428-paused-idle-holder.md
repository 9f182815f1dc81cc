# K428: An idle holder that was paused for about 29 s got a false `LOCK_LOST`

- **Found by** the tester of the lock fixes, a model. Earlier releases have it too.
- **Symptom.** 18 of 40 holders that resumed after 28.8 to 30.2 s lost their locks on a healthy host.
- **Cause.** Unread promises had filled the socket. The library read them all, and waited for a current one only if the last had ended over 1 s ago.
- **Fix.** It waits after every pause of over 1 s that outlasts the promise it knew.
- **Cost.** After such a pause a real loss is reported up to 1 s later. No call succeeds meanwhile.
- **Test.** `test_paused_holder_keeps_its_locks` in `tests/cluster/test_unread_promises.py`.
