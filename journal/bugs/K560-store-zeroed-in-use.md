# K560: A store that is zeroed or truncated under its running target was not replaced

Confirmed on real processes by a developer, a model. A model tester found the same for a truncation.

**Symptom.** The target exited as documented, but each later start exited too, with `it holds unknown data`, so the data kept one copy.

**Cause.** The target notices the loss within about a second, and writes its log until then. The store is thus not blank, and has no superblock. A tenant's block can have any bytes, so its content cannot show whose it is.

**Fix.** The target that has the store open knows. It leaves an empty file in its data directory, whose name has the identity of that file or device. While that mark exists, a store with zeros for superblocks, and without a signature, counts as this target's damaged store.
It is formatted once the peer serves every shard and has verified its blocks. The mark is removed when a store there has opened.

Rejected: a new superblock at the exit. The zeros can be a misread, and that write would destroy an intact store before the peer's verification. The device's identity alone, without the mark, would format data that was put there while the target was stopped.

**Limit.** A target that is killed before it notices leaves no mark, and its store is refused as before.

**Tests.** `StoreReplacement.NeedsNoOperatorAfterAStoreInUseIsZeroed` and `test_store_that_is_truncated_under_a_writer_is_replaced`.
