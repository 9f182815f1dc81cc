# K98: A process that reopened a disk at once became stale

- **Found by** the connectors tester, a model.
- **Symptom.** It closed its only handle, opened the disk again, and its first write was refused for good.
- **Cause.** The open copied the state of a record whose last connection was still flushing, and gave it to the new record.
- **Fix.** The open already waits for closed connections. If the record has gone by then, the open is repeated as that of a new client. No state is copied.
- **Cost.** Such an open runs twice.
- **Test.** `test_process_that_reopens_at_once_is_a_new_client` in `tests/cluster/test_client_state.py`.
