# K95: At a lock loss, libfencevol mixed two threads' requests

- **Found by** the connectors tester, a model.
- **Symptom.** A saved region held an NBD request header and another thread's data.
- **Cause.** The loss interrupted a sender within its payload. The threads that waited to send had tested for a failure before that wait, so the host took their bytes for the rest of the payload.
- **Fix.** A sender tests for a failure after it has got its turn. An interrupted sender records the failure before it gives the turn up.
- **Cost.** None.
- **Test.** `test_lock_loss_mixes_no_request_into_an_interrupted_write` in `tests/cluster/test_client_exits.py`.
