# K431: A host that stopped cleanly during its join was fenced

Found by a tester, a model. The simulator had allowed it; see [K331](K331-stop-during-an-unseen-join.md).

**How it showed.** SIGTERM within 20 ms of a host's start logged `stopped`, but the monitors had granted an epoch, and fenced it later. No client was affected.

**Cause.** A host without an epoch exited at once, and the monitors accepted a leave only for an epoch that the heartbeat named.

**Fix.** A stopping host starts no epoch, and sends heartbeats for another `heartbeat_interval`. The leader ends an epoch as `stopped` if its process is leaving, has none, and has never ended this one.

**What remains.** If none of those heartbeats arrives, the monitors cannot tell the stop from a crash, and fence the epoch.

**Cost.** The stop of a host without an epoch takes one `heartbeat_interval` longer.

**Test.** `MemberTest.LeaveDuringAJoinStopsTheHost` fails without the fix.

**The rest stays open.** A model reproduced it on real processes. It has no small fix: the host's next process would have to know that its predecessor never started the epoch, and report that in a new field.
`test_clean_stop_of_an_isolated_joiner_causes_no_fence` is the expected failure. Without the cut towards the monitors, it sees no fence.

That test had a race: the monitors admit no host that has missed their answers for two heartbeat intervals, so `host unfence` had about 200 ms after the cut. Under load it timed out in at least 3 runs.
With a `heartbeat_interval` of 2 s it showed the bug in 24 of 24 runs, and no fence in one run without the second cut.

A second model checked the removal of that race: it changes only the set-up of the test, and no assertion.
