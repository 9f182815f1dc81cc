# K285: A holder's QEMU that had not reconnected wrote after the next grant

- **Found by** the third hosts tester, a model.
- **Symptom.** A process's QEMU child was idle since a clean restart. The process took a lock, and the host stopped again. After the restart the child's write replaced the next holder's saved data.
- **Cause.** The rule of K216 applied only to connections, not to the clients whose disks the host keeps open until they reconnect.
- **Fix.** It applies to both.
- **Cost.** The host does not know how such a client had connected. A holder or its descendant therefore also becomes stale for a disk that it had open through `libfencevol` before the first restart, and has not opened since.
- **Test.** `test_holders_qemu_that_has_not_reconnected_repeats_no_write` in `tests/cluster/test_client_exits.py`.
