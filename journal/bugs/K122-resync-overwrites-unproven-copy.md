# K122: A resync overwrote the peer's intact copy of a block as lost

Found by the storage tester, a model, in the fix of K2. Commit 3321fdc did not have it.

**How it showed.** The primary was killed just after a flush, and one bit of that block flipped on the survivor. When the
former primary returned with its intact copy, the block gave `EIO` on both targets for good.

**Cause.** The change tracking is a superset, so the block counted as changed. The resync therefore sent it, and the log
positions could not prove the joiner's copy for the same reason. The source then sent it as lost.

**Fix.** A copy whose keyed checksum equals the stored one is accepted too. Unlike a CRC, that does not depend on what a tenant writes, and
another version matches with a probability of 2^-32, as for every read. The verification before a full copy also tries the changed blocks once.

**Unconverted blocks.** A block that still has the CRC32C of an older store was written before the upgrade. The first start records the highest LSN of each shard as its `CrcBound`. A copy with
that CRC32C is accepted if the peer's log has reached the bound, and the peer has not changed the block since. That adds one operation for each shard to a checkpoint.

A peer that has been behind since before the upgrade may hold an older version with the same CRC32C, and nothing tells that from the current one. Its copy needs the positions' proof, as before.

**Tests.** `BlockVersion.ResyncKeepsTheIntactCopyOfAPrimaryThatFailedBeforeItsCommitMark`, and `test_resync_keeps_the_peers_copy_of_an_unconverted_block`, which gives `EIO` without the bound.
