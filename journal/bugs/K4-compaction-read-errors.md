# K4: Compaction copied the zeros of a failed read

Found by the store, history and replication testers, all models.

**Symptom.** Two seconds of read errors on one target, and later on the other, left 638 to 1,042 of 16,202 saved blocks
without a copy. `status` stayed `redundant`.

**Cause.** `StoreFile` returned zeros for a failed read. `BlockMover` counted the checksum mismatch, wrote the zeros to the
new location and moved the index entry, and the next checkpoint freed the intact original. Nothing started a repair.

**Fix.**

- A read names its unreadable blocks (`TransferResult`). The mover skips those, and blocks that differ from their checksum, since
  those may only be misread. It reports each to the shard's scrubber, which repairs it from the peer.
- The segment is no victim until a retry time, which doubles from 0.1 s to 13 s. From the sixth attempt on, a readable block that differs is moved
  as it is. Otherwise corrupt blocks without a peer could keep every segment from the log, which the repairs need too.
- A victim that keeps a block has used compaction's reserve without returning a segment. If no victim fits any more, the compactor opens the dead
  runs of the sparsest segment as its destination. That rule needs no stored state, so it also works after a restart.
- A target reports its recent read errors, and `status` warns of them.

**Cost.** While a disk's reads fail, compaction frees nothing, so writes to a full store wait, and the peer excludes that target. A
permanently unreadable block without a copy keeps its segment from the log.

**Tests.** `CompactionReadError.*` and `StoreReadError.BlockThatCompactionFindsCorruptIsRepaired` fail if the mover copies every block
and reports none, as it did. `CompactorTest.DeadRunsOfAnUnreadableVictimMakeRoomForTheNextOne` fails without the third rule.
`StoreReadError.FailingReadsAreReportedUntilTheyEnd` covers the report. The three testers' scripts pass.
