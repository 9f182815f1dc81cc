# K407: A stop without a lease made a flushed VM stale after an earlier backup

- **Found by** the clients tester, a model.
- **Symptom.** `qemu-img convert` had once copied a VM's disk on another host. The VM's host was stopped without a quorum, and the VM was stale afterwards, although it had nothing unsaved.
- **Cause.** The abandoned stop could not read the disk's header, so every open of another host since the VM's own counted.
- **Fix.** That of [K93](K93-abandoned-clean-stop.md): the stop waits for its lease, and then reads the header. After a second SIGTERM the VM is still stale, as the manual says.
- **Tests.** `AbandonedStopTest.FlushedClientOfACopiedDiskSurvivesAStopWithoutALease` fails if the server lets the stop be abandoned. It repeats the decision of the node's process, which the cluster test of K93 covers.
  The tester's script, changed to start the monitors after 80 s, shows the bug without that fix and passes with it.
