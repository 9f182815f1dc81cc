# K1012: `EXCLUSIVE` is too small after a rollback

Found by a model tester. A snapshot had an `EXCLUSIVE` of 8 MiB, and its deletion freed 16 MiB.

**Cause.** The deletion of a branch's last snapshot lets a deleted branch point merge, which was not measured.

**Fix.** That layer is measured too.

**Tests.** `SnapshotTest.TheDeletionOfABranchAlsoFreesBlocksOfItsDeletedBranchPoint`.

**Cost.** One more layer's scan for such a snapshot.
