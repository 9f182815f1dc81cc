# K242: A metadata block that a joiner had staged counted as lost

- **Found by** the core tester, a model, by reading. A unit test reproduced it.
- **Symptom.** A block became corrupt on the primary after the resync had copied it. Its read gave `corruption`, which permits its replacement, although the joiner had an intact copy.
- **Cause.** The joiner's answer described only its old copy of the metadata shard.
- **Fix.** It reports the staged blocks as pending, as a data shard's joiner does, so the read gives `unavailable`. The block is repaired once the resync has ended.
- **Cost.** Such a block is unavailable until then, or until `--allow-degraded`.
- **Test.** `MetadataResync.AStagedBlockIsNotLost`.

Since [K1362](K1362-resync-waits-for-a-staged-block.md), the joiner also sends its staged copy.
