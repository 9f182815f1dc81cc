# K523: A repeatedly paused monitor makes `force` fail

**Fixed for pauses, open for slow disks.** Found by the tester of [K521](K521-election-hides-the-peer-from-force.md)'s fix, a model. That fix caused it.

**How it showed.** One follower ran for 100 ms between pauses of 350 ms. `force target-1` failed with `target-0 may be running` in 2 of 3 runs, although target-0 was off.

**Cause.** Each pause restarts the time for which that monitor has listened, so it never finds the target absent.

**Fix.** That monitor may be the only one that a running peer reaches, so it cannot be ignored. It now adds up its short runs, and tells the leader whether a target is absent.
The count still restarts at a pause that follows a run of four heartbeat intervals, or that lasts half of `lease_timeout`. Failover and fencing do not use it.

**Cost.** One more field in the monitors' messages to each other.

**Still open.** With slow monitor disks, the election of [K442](K442-pending-override.md) outlasts the command's 10 s. A model tried a timeout of 60 s, and one simulated run with 1 to 1.5 s for each operation succeeded.
It was not kept: it only moves the limit, and delays the error for stalled monitors sixfold.

**Tests.** `PendingOverride.ForceSucceedsWhileAMonitorIsPausedRepeatedly` was the expected failure, and `RepeatedlyPausedMonitorReportsOnlyASilentTargetAsAbsent` checks the count.
`ForceSucceedsIfEachMonitorWriteTakesASecond` is the expected failure for slow disks.
