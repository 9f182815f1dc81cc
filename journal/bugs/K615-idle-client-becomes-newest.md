# K615: An idle client of socat became the newest at a second restart

- **Found by** a tester, a model. The second fix of [K493](K493-repeated-writes-through-a-proxy.md) had introduced it.
- **Symptom.** A client inherited the position of an exited QEMU after a clean restart, and sent no request. After a newer client's write and another restart, it replaced that saved data.
- **Cause.** The second stop passed the inherited position on. The first request then replaced it by the open number of the reconnect.
- **Fix.** A clean stop makes a connection without a request discard a recognized QEMU's position, so its own open number is passed on. If it was that QEMU, its first request restores the position.
- **Cost.** None.
- **Test.** `test_idle_client_stays_older_after_it_inherited_a_position`.
