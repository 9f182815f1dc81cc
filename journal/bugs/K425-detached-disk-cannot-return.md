# K425: After a restart of its host, a detached disk could never return to its VM

**Partly fixed.**

- **Found by** the second locks tester, a model. It is a regression from the fix of [K226](K226-second-node-passes-for-reconnect.md), which let two VMs write and therefore stays.
- **Symptom.** A VM or `qemu-storage-daemon` reconnected after a clean restart, wrote, and detached its disk. Once another host had used the disk, every attach was refused as stale, also after `disk release`.
- **Cause.** The host keeps the client's record in case another block node has yet to reconnect, and `disk release` only suspended that record.
- **Fix.** The record notes that the client's last connection wrote and closed while it was not stale. Any later connection clears that, so such a client has lost no write. `disk release` removes such a record,
  also after it has become stale, and after further restarts.
- **What remains.** The command is needed. A reconnect and a detach send the same requests as a second block node that comes and goes, and the later attach the same as the first node's reconnect, which must be refused.
  Only the operator knows which it was. A client that did not write after the restart stays stale, as the manual promises for a released client.
- **Not tried.** Asking the kernel whether the process still has its old socket. A node that waits between two attempts to reconnect has none.
- **Cost.** A flag in the registry's state field; an earlier release reads such a record as stale. If a second node has written and gone, a wrong `disk release` now also ends the first node's protection.
- **Tests.** `test_released_disk_can_return_to_the_vm_that_has_detached_it` and `test_release_does_not_forget_a_vm_that_has_attached_the_disk_again`.
  `tests/known_bugs/test_detached_disks.py` is an expected failure for the rest.
