# K618: An old reader made a restarted proxy unwritable

- **Found by** a tester, a model. The second fix of [K493](K493-repeated-writes-through-a-proxy.md) had introduced it.
- **Symptom.** After a reader had reconnected through a new `systemd-socket-proxyd`, a new QEMU behind it got `EIO` for its first write.
- **Cause.** The reader's position replaced that of the whole process.
- **Fix.** Only a writer that is not stale, or the client of a forked socat, gives its position to the process. Any other gets its own state, as in [K617](K617-displaced-client-of-a-busy-proxy.md).
- **Cost.** That of K617.
- **Test.** `test_old_reader_does_not_give_its_position_to_a_restarted_proxy`.
