# K517: A new client of socat gets the position of one that has exited



- **Found by** a tester, a model. The second fix of [K443](K443-displaced-socat-client.md) has introduced it.
- **Symptom.** A reader that is older than the last writer exits during a clean restart. The next VM behind the same socat gets `EIO` for its first write. No data is lost, and the client after it is served.
- **Cause.** The first new child takes the `WriterState` of the child that the stop has closed.
- **Fix.** If the saved cookies of [K493](K493-repeated-writes-through-a-proxy.md) show that the state is another QEMU's, the child gives it up at its first request.
- **What remains.** If the earlier client has sent no request, or no address in its cookies, the host cannot see the exit. `test_client_of_socat_that_has_not_written_stays_older` makes the same connections, and requires that error.
- **Tests.** `test_new_client_of_socat_is_newer_than_a_reader_that_has_exited`, and an expected failure in `tests/known_bugs/test_displaced_proxy_clients.py`.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** A known proxy cannot write through a plain export name, and a token identifies its client exactly. Tests: `tests/cluster/test_relayed_clients.py`.
