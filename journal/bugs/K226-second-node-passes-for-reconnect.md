# K226: A short second connection made the host forget a VM that had not reconnected

- **Found by** the clients tester, and the writable and read-only variants by the third hosts tester, both models.
- **Symptom.** After a clean restart, an idle VM added and removed a second block node of its disk. A second start was then admitted, and both VMs wrote.
- **Cause.** Any connection of the process counted as the reconnect, and its close ended the record.
- **Earlier fixes.** The connection of a VM counted once it flushed, and then once it wrote. But a second node that writes sends the same requests as a reconnect and a hot-unplug.
- **Fix.** No connection of a VM or a `qemu-storage-daemon` ends the host's own open of the disk. Only the process's exit or `disk release` does. That command skips a VM
  with a connection that has written.
- **Scope.** Any other program counts as reconnected with any connection, and as a new client once it has closed all of them.
- **Cost.** A disk that a VM had during a restart of its host stays open after a hot-unplug, so a delete or another VM's start needs `disk release` first; both errors say so.
  If another host then opens the disk, the first VM cannot attach it again until it is restarted or migrated, or [released](K425-detached-disk-cannot-return.md). `disk release` also lists a VM that has reconnected and not written since; it does not harm it.
- **Tests.** `test_writing_node_does_not_pass_for_the_reconnect_of_a_writer` and `test_second_node_does_not_pass_for_the_reconnect_of_a_vm` in `tests/cluster/test_client_state.py`.
  The second now runs `disk release` before its final delete.
