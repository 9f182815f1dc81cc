# K426: After any unlock on a host, the writes before a `DISC` were discarded

- **Found by** the tester of the lock fixes, a model. It is a regression from the first fix of K418.
- **Symptom.** A client sent a write and `DISC`, and exited without waiting for the reply. In 18 of 20 rounds the write was not executed.
- **Cause.** A release deferred its test for a killed client to the connection's next modification, however much later, and that test also matched a normal exit.
- **Fix.** The release runs the test at once, for the connections with unread input; see K418. No further cost.
- **Test.** `test_earlier_release_discards_no_request_before_a_disconnect` in `tests/cluster/test_unread_requests.py`.
