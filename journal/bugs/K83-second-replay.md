# K83: A second fence replayed an old journal over repaired metadata

Found by the metadata tester, a model.

**Symptom.** A host was fenced again before it had written in its new epoch. One disk then returned 12 blocks of
another.

**Cause.** A fence replayed the last epoch in which the host had written, whether or not that had been replayed. The
first replay had met an unreadable journal block, and the repair had given the marked blocks the versions that the
missed deltas expect.

**Fix.** The record `FinishReplay` follows the replay and its marks, and sets `HostRecord::replayed_epoch`. No epoch up
to that one is replayed again. For a log of an earlier release, a primary that starts with a verified log appends the
record for each fence that the view shows as complete.

**Cost.** One more commit in each fence. A new record type and a new field in store format 3.

**Tests.** `UnavailableBlockTest.ASecondFenceDoesNotReplayTheJournalAgain` fails without the fix.
`AbandonedBlockTest.APrimaryRecordsTheReplaysOfAnEarlierRelease` covers old logs. The tester's script times out in its
first fence, which now waits for the absent peer. It passes with that wait ended by `--allow-degraded`.
