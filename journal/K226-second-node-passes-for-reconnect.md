# K226: A short second connection made the host forget a VM that had not reconnected

**Partly fixed.**

- **Found by** the clients tester, and the writable and read-only variants by the third hosts tester, both models.
- **Symptom.** After a clean restart, an idle VM added and removed a second block node of its disk. A second start was then admitted, and both VMs wrote.
- **Cause.** Any connection of the process counted as the reconnect, and its close ended the record.
- **Fix.** The connection of a VM or a `qemu-storage-daemon` counts only once it sends a write. Until then the host keeps the disk open itself. A first version also counted a flush, which QEMU sends at the removal of
  any writable node, and counted every connection of a VM that had not written.
- **What remains.** A second node that writes sends the same requests as a reconnect and a hot-unplug. To keep the VM then too would need `disk release` after every hot-unplug
  on a host that has once restarted. That was not built. A program other than these two counts as reconnected with any connection.
- **Cost.** A disk that a VM detaches without a write since the restart stays open until `disk release` or the VM's exit. `disk release` also lists a VM that has reconnected and not written since; it does not harm it.
- **Tests.** `test_second_node_does_not_pass_for_the_reconnect_of_a_vm` in `tests/cluster/test_client_state.py`, and the expected failure in `tests/known_bugs/test_second_nodes.py`.
