# K226: A short second connection made the host forget a VM that had not reconnected

- **Found by** the clients tester, a model.
- **Symptom.** After a clean restart, an idle VM added and removed a read-only block node of its disk. A second start was then admitted, and both VMs wrote.
- **Cause.** Any connection of the process counted as the reconnect, and its close ended the record.
- **Fix.** For a VM that has written, a connection counts only once it sends a write or a flush. Until then the host keeps the disk open itself. QEMU flushes a writable node before it closes it.
- **Limit.** A second node that is writable, or one of a VM that has never written, sends the same requests as a reconnect and a hot-unplug, after which the VM must be forgotten.
- **Cost.** `disk release` also lists a VM that has reconnected and only read since. It does not harm it.
- **Test.** `test_read_only_node_does_not_pass_for_the_reconnect_of_a_writer` in `tests/cluster/test_client_state.py`.
