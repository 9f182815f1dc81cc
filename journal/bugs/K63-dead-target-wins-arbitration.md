# K63: A target that has just died wins the arbitration

Found by a tester, a model.

**How it showed.** The link between the targets went silent, and one target was paused at about the time of the
decision. The monitors excluded the other one 10 to 71 ms later, and I/O waited. `force` of it lost nothing.

**Cause.** The monitors know a target only by its last heartbeat. They already refuse to keep one that has been silent
for 1.5 heartbeat intervals, but it can die just after a heartbeat. Waiting for another message only moves that interval.

**Fix.** The exclusion is withdrawn if the winner is silent for `target_timeout` and has never been seen serving alone. I first thought that
the monitors cannot tell whether it has acknowledged writes, but a sole target commits nothing without the floor. They start a new shard epoch,
which makes the floor final. If the loser is the same process and reaches that floor on every shard, it is in sync again, and takes over as any
backup does. A resync cannot have changed it: that starts only once the winner's log is committed, and copies only commits.

A winner that fails after it has served alone is the loss of the only in-sync target, and I/O waits for it. It also waits if the monitors' leader changes in between.

One monitor that the leader does not hear can hold a floor of the winner that was never committed. If the loser is promoted and loses power before its first record, that floor
makes its disk look stale, and the shard waited for `force`, in 40 of 40 seeds of the simulator. Ignoring a saved floor would hide old disks, so the monitors take the winner back instead,
by the same withdrawal. That requires an unconfirmed exclusion, a restarted primary whose log ends before the floor, an excluded target that reaches it, and no known commit beyond it.
`Arbitration.UncommittedFloorOfTheWinnerBlocksNoShard` fails without that rule.

That rule left the wait after a reboot of most monitors, and, as another timing showed, after a torn last batch of the loser, whose store then stayed closed.
The cause of both was that the minority's floor counted at all. The withdrawal now saves the final floor in the view, and
`final_floor_epoch` voids every floor of the ended epochs. That hides no old disk, because a view without the one lacks the other too. The second withdrawal rule is deleted.
`models/final_floor.pml` and `Arbitration.UncommittedFloorOfTheWinnerBlocksNoColdStart` check this. As an expected failure, that test had failed for a second reason too:
its records named hosts that no view had, so no cold start could have ended.

**Cost.** None.

**Test.** `Arbitration.LoserTakesOverFromAWinnerThatHasCommittedNothing` and `WinnerThatFailsAtAnyMomentLosesNoCommit`. They replace an expected
failure that required the monitors not to choose that winner, which no rule can ensure.

`models/floor.pml` has the withdrawal, for any unconfirmed exclusion, and lets the winner commit between the leader's comparison and the view that promotes the loser.
Its variant `WITHDRAW_IN_SAME_EPOCH` loses a commit. The model grew from 1.3 to 3.6 million states.
