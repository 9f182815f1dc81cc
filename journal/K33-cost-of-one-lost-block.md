# K33: One lost stamp or map block costs up to 1 GiB of intact data

Found by reviews, all by models. **Still open; no change of the format was tried.**

**What has changed.** Both losses used to follow from one unreadable copy while the peer was absent. They now need a block
that is corrupt on every target, or the operator's `--allow-degraded` ([K6](K6-substitute-over-an-intact-bitmap.md),
[K78](K78-recovery-zeroes-unreadable-disks.md)).

**What a fix needs.** The data of such an extent is intact, but nothing else names its owner, and a guess could expose one
disk's data to another.

- A map block needs a second copy that is not in the same batch of the log, or each extent needs a record of its disk and
  offset. Either adds a block to every first write and every trim, and to the write intents and the replay.
- A stamp block needs a second copy in each of its two shards, because a rollback compares one shard with the other.

Neither is impossible. Both change the metadata format, and must cover the extents that exist already.
