# K617: A displaced QEMU took its disk back through a proxy with another connection

- **Found by** a tester, a model.
- **Symptom.** `systemd-socket-proxyd` restarted, and a reader connected first. The displaced QEMU's write then replaced its successor's saved data.
- **Cause.** The position belonged to the proxy's process, so the saved one was ignored if another connection used that.
- **Fix.** The connection of that QEMU gets a state of its own.
- **Cost.** The single-writer policy then applies between that QEMU and the other clients of the proxy. After a clean restart, it has the writer's claim only from its first request on.
- **Test.** `test_client_keeps_its_position_behind_a_proxy_with_another_connection`.
