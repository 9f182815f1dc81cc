# K122: A resync overwrote the peer's intact copy of a block as lost

Found by the storage tester, a model, in the fix of K2. Commit 3321fdc did not have it.

**How it showed.** The primary was killed just after a flush, and one bit of that block flipped on the survivor. When the
former primary returned with its intact copy, the block gave `EIO` on both targets for good.

**Cause.** The change tracking is a superset, so the block counted as changed. The resync therefore sent it, and the log
positions could not prove the joiner's copy for the same reason. The source then sent it as lost.

**Fix.** A copy whose keyed checksum equals the stored one is accepted too. Unlike a CRC, that does not depend on what a tenant writes, and
another version matches with a probability of 2^-32, as for every read. The verification before a full copy also tries the changed blocks once.

**Limit.** A block that still has the CRC32C of an older store, until the conversion after the upgrade has read it, needs the positions' proof.

**Test.** `BlockVersion.ResyncKeepsTheIntactCopyOfAPrimaryThatFailedBeforeItsCommitMark`.
