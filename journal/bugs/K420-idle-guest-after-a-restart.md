# K420: Without a reconnect delay, an idle guest is paused after a restart of its host

**Not fixed** in QEMU. The libvirt hook now [resumes such a guest](../host-recovery.md#libvirt).

- **Found by** the clients tester, a model, with libvirt and with plain QEMU.
- **Symptom.** A guest was idle during a clean restart. Its next request failed, long after the host was back. The manual named only guests that do I/O during the restart.
- **Cause.** An idle QEMU does not read its socket, so it learns of the close when it sends. Without `reconnect-delay` it fails that request, and reconnects for a later one.
- **Why it stays.** That request never reaches a host, and nothing that a host sends earlier is read. Only a connection that outlives the host process would help. That is a new feature, which was not tried.
  Nothing is lost; the manual now says what happens.
- **Test.** `tests/known_bugs/test_idle_guests.py` is an expected failure.
