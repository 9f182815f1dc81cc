# K613: A crash of the host erased a relayed QEMU's outdated reads

- **Found by** a tester, a model.
- **Symptom.** QEMU read a block, and the writer overwrote it. After a crash of QEMU's host and a restart of socat, QEMU's first write replaced that saved data.
- **Cause.** The position that is saved for a crash had an empty read set, which means that nothing was read.
- **Fix.** It has a barrier of revision 1, which every grant to another client has passed. It is saved again after the client's takeover, so the disk's writer continues.
- **Cost.** After a crash, a relayed QEMU that was not the writer cannot take over a disk that another client has written. A directly connected one is stale then too.
- **Test.** `test_crash_of_the_host_hides_no_outdated_read`.
