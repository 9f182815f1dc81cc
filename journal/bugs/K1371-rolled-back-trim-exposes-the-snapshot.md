# K1371: After `force`, a trimmed extent read as its snapshot

- **Found by** the simulator's random operator, in one of about 600 seeds with overrides.
- **Symptom.** A clone had overwritten a block. While a target was down, the whole extent was trimmed. That target was forced during its resync, and the block then had the template's content: neither zeros nor the last saved write.
- **Cause.** The trim commits an opaque map entry, and then drops the head's blocks. The resync had copied the data shard, but not the map, so the head lacks the block and no longer hides its parent.
- **Fix.** A trim or `NO_HOLE` follows I26 for each block that hides an ancestor's. Without `confirm_redundancy` after the flag's commit, it overwrites that block with zeros,
  and leaves the extent mapped. A merge keeps the ancestor's extent meanwhile, and later frees the zeros.
- **Wrong guess.** This was first rejected because it seemed to fail in a full store. But the flag still hides the blocks that the head lacks, and an overwrite needs no space.
- **Cost.** Such a trim takes one heartbeat, and frees those blocks only later if the pair is degraded. A partial trim of an opaque extent looks up its ancestors.
- **Tests.** `ResizeRollback.TrimUnderASnapshotIsKeptOrLost`, `SpaceReturn.TrimInADegradedPairFreesOnlyBlocksThatHideNothing`. The random operator's model no longer excuses it.
