# K1371: After `force`, a trimmed extent read as its snapshot (open)

- **Found by** the simulator's random operator, in one of about 600 seeds with overrides.
- **Symptom.** A clone had overwritten a block. While a target was down, the whole extent was trimmed. That target was forced during its resync, and the block then had the template's content: neither zeros nor the last saved write.
- **Cause.** The trim commits an opaque map entry, and then drops the head's blocks. The resync had copied the data shard, but not the map, so the head lacks the block and no longer hides its parent.
- **Why it is open.** The manual keeps a saved write only "unless a later change has reached it", and the data is the disk's own earlier content. The recovery cannot tell such an extent from one that was never written. So the trim would have to follow I26, and drop no block before `confirm_redundancy`. In a degraded pair it would then store zeros instead of freeing space, and fail in a full store, where a trim is the way out. That was judged worse from the code, and not built.
- **Test.** `ResizeRollback.TrimUnderASnapshotIsKeptOrLost`, an expected failure. The operator's model accepts any value in such an extent after a rollback.
