# K65: A full store refused unaligned trims, growths and repairs

Found by the history, cache, reports and operator testers, all models.

**Symptom.** `ENOSPC` for a trim that starts or ends inside a block without data, for the growth of a disk of such a
size, and for `check --repair`.

**Cause.** The partial block was written with zeros, which needs a new block. The repair insisted on copying the stamps
of a reservation that the full store had refused.

**Fix.** A refused write of zeros succeeds if the bytes read as zeros. The repair tolerates a refused copy of stamps
whose extents hold no data.

**Cost.** Such a trim still waits for the refusal, and on a store with room it still takes up to two blocks.

**Tests.** `FullStoreTest.APartialBlockWithoutDataIsTrimmed` and `ARepairNeedsNoSpaceForTheStampsOfEmptyExtents` fail
without the fix. The three scripts pass.
