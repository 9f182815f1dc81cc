# K516: The only writer behind socat fails after a clean restart, if socat had a second connection



- **Found by** a tester, a model. The second fix of [K443](K443-displaced-socat-client.md) has introduced it.
- **Symptom.** A VM with two block nodes, or with a reader behind the same socat, gets `EIO` for its first write after the restart. No data is lost.
- **Cause.** After a stop with several children, each new child's reads count as outdated by any earlier write, also its own client's.
- **Fix.** With the saved cookies of [K493](K493-repeated-writes-through-a-proxy.md), each block node of QEMU 7.2 gets its own position back.
- **What remains.** For other clients, the host does not know which child a new one replaces. If the writer has exited and the other client reconnects, it sees the same connection, and serving that one
  loses saved data, which was K443.
- **Tests.** `test_only_writer_continues_if_its_socat_had_a_second_connection`, and an expected failure in `tests/known_bugs/test_displaced_proxy_clients.py`.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** A known proxy cannot write through a plain export name, and a token identifies its client exactly. Tests: `tests/cluster/test_relayed_clients.py`.
