# K532: An open hung after a holder with a forked child had exited during its unlock

- **Found by** the clients tester, a model, as a regression of [K510](K510-pid-namespace-survives-lock.md).
- **Symptom.** An open on any host that arrived during that unlock waited until the idle child had exited.
- **Cause.** The open waits for the close of an exited holder's handle. Only a periodic check closed it, and that ends with the last lock.
- **Fix.** A connection for which an open waits in this way is closed when it holds no more locks.
- **Cost.** The child loses the handle, as it does when the holder exits with a lock.
- **Test.** `test_open_completes_after_a_holder_has_exited_during_its_unlock` in `tests/cluster/test_lock_supervision.py`.
