# K429: A holder that had closed a single-writer disk became stale

- **Found by** the tester of the lock fixes, a model. It is a regression from the fix of K127.
- **Symptom.** A process closed its only handle with a lock held, and the release waited for another client. A new client wrote meanwhile, and every later open by the first process was refused.
- **Cause.** The new open no longer waits for that handle, so the takeover superseded it, although its writes were committed.
- **Fix.** A takeover ignores closed handles. No cost.
- **Test.** `test_closed_holder_is_a_new_client_after_another_one_has_written` in `tests/cluster/test_exited_holders.py`.
