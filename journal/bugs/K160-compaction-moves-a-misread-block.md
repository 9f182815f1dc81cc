# K160: Compaction destroyed a block that was misread for 3 s

A lead from the fix of [K4](K4-compaction-read-errors.md), reproduced by a model in a unit test and on real processes.

**Cause.** After five attempts, compaction copied the wrong bytes and freed the intact ones. Without that, corrupt blocks in many segments stopped all writes:
those segments held all the garbage, and the others were too full to be victims.

| Option | Result |
|---|---|
| Move such a block only when the log is about to wait | The first fix. A burst of writes was enough to lose the block |
| Also require that no other victim exists | Built. It still loses blocks if every segment has one |
| Never move it, with no other change | `CorruptBlocksInEverySegmentDoNotStopTheLog` stalls in 10 of 10 seeds |
| **Never move it, and use the garbage around it** | Chosen |

**Fix.** A block that differs from its checksum stays in place, like an unreadable one. If no victim is left, the dead runs of damaged segments take the blocks of
an undamaged one, even a full one. The segments that were free when the damage occurred thus keep circulating. A retry first reads a block that failed before, and
moves nothing else if that fails again.

**Cost.** A corrupt block without a peer keeps its segment until it is overwritten or discarded, and only its own group can use the rest of that segment. The log waits
if lasting damage reaches all of a group's segments while none is free for it, or if another group's damaged segments hold all the garbage. `target grow` then adds free segments.

**Tests.** `test_compaction_of_a_full_log_keeps_a_misread_block`, `CompactionReadError.MisreadBlockIsNotMovedWhileOtherSegmentsHaveGarbage` and
`MisreadBlocksInEverySegmentAreKeptAndDoNotStopTheLog` fail without the fix. The last one passed with 80 seeds, and so did `CorruptBlocksInEverySegmentDoNotStopTheLog`.
In 120 further runs with three groups, stores 70 to 100% full and one block in 8 to 400 corrupt, no log stalled.
