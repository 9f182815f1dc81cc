# K342: `status` called the disk of a primary that had just started stale

Found by the simulator, in 1 of 600 seeds of an intermediate commit.

**Symptom.** The only in-sync target restarted and began to serve. For a moment `status` said `its disk is stale`, for which the documentation advises to exchange the disk.
The simulated operator did so, and removed the only copy of the new commits.

**Cause.** A floor reaches the monitors before the next heartbeat of its primary. `status` compared that floor with the position in the previous heartbeat.

**Fix.** If the commit is of the current shard epoch, and the report is from the process that the view names as its primary, the reason is `waiting for its next report`.
The monitors' decisions are unchanged.

**Cost.** None.

**Test.** `PolicyTest.ReportFromBeforeThePrimarysOwnCommitsIsNotCalledStale` fails without the fix, and the seed passed with it.
