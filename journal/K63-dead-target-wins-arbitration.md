# K63: A target that has just died wins the arbitration

Found by a tester, a model. Not fixed. This is an analysis; nothing was built.

**How it showed.** The link between the targets went silent, and one target was paused at about the time of the
decision. The monitors excluded the other one 10 to 71 ms later, and I/O waited. `force` of it lost nothing.

**Cause.** The monitors know a target only by its last heartbeat. They already refuse to keep one that has been silent
for 1.5 heartbeat intervals, but it can die just after a heartbeat.

**Options.**

| Option | Why not |
|---|---|
| Wait for one more heartbeat of the winner | It can die after that one. The interval of risk moves and is as long as before, and every arbitration takes longer |
| Ask the winner just before the proposal | Shortens the interval to a round trip and a commit. The target that dies a moment later, as the only in-sync one, has the same effect |
| Withdraw the exclusion if the winner stays silent | The monitors cannot tell whether it has adopted the view and acknowledged writes alone. That could lose saved writes |

With the link and one target down, two faults overlap. No rule can keep a target that will not fail next.

**Test.** `test_target_that_has_just_stopped_loses_the_arbitration`, an expected failure.
