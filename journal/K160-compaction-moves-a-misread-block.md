# K160: Compaction destroyed a block that was misread for 3 s

A lead from the fix of [K4](K4-compaction-read-errors.md), reproduced by a model in a unit test.

**Cause.** After five attempts, compaction copied the wrong bytes and freed the intact ones, even if the store had plenty of space.

**Fix.** It does that only once the log is about to wait for space. Never doing it would let corrupt blocks in many segments stop all writes.

**Cost.** Without a peer, a corrupt block keeps its segment until then, and the log can wait for the next attempt on it, for up to 13 s.

**Tests.** `CompactionReadError.MisreadBlockIsNotMovedWhileTheLogHasSpace` and `CompactionReadError.CorruptBlocksInEverySegmentDoNotStopTheLog`.
