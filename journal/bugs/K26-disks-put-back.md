# K26: Putting the monitors' current disks back overwrites them, or is refused

Found by the replication tester, a model.

**How it showed.** One at a time, each current disk adopted the old state. Without a reboot, all counted as lost.

**Cause.** The leader of the unconfirmed cold start had accepted the old view in a new term, and the markers
vouched for the old disks.

**Fix.** A recovery orders states by view before term. Monitors with an unconfirmed view that hear of a newer one
repeat the cold start. A marker of an unconfirmed state, which has an even write id, makes another disk unproven
and not lost.

**Cost.** None.

**Test.** `ColdStartTest.CurrentDisksAreAcceptedOneAtATime` and `CurrentDisksAreAcceptedWithoutAReboot`.
