# K33: A forced copy of a running target fails a block that was only torn

Recorded by a review, by a model. Fixed for the last batch; otherwise no fix is possible.

**Symptom.** A copy of a running target's disk has a batch's header but not its data. After `force`, that block gives `EIO`.

**Fix.** The [data parity](K23-damaged-last-batch.md) restores one such block of the last batch (`EndMarkerTest.OneBadDataBlockOfTheLastBatchIsRestored`).

**What remains, and why.** Such a copy is of no instant. In an earlier batch, the same bytes result from a saved block that was damaged later, for which an older version would be a wrong answer.
The older version need not even be in the copy, because compaction can have reused its segment before the copy read it. An error is the only answer that is right in both cases.
That refusal is no bug: `test_forced_copy_of_a_running_target_fails_only_the_torn_block` expects it, and that the next block is readable.
