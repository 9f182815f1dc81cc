# K1012: `check` does not list a lost data block, and `EXCLUSIVE` is too small after a rollback

Found by model testers.

**Lost data blocks.** `scrub` named only the shard, `check --repair` listed no range, and `--zero-lost` succeeded without an effect, because the check knew only lost
map entries. Each target now remembers the blocks whose repair has failed. `check` has it read them again, and a host finds their ranges. `--zero-lost` says that it leaves
them, since a cache may have a copy. The list needs a `scrub` or a read since the target's start, and costs a second scan of the maps if it is not empty. Both requests are
new, so a target of release 0.3.0 lists nothing. Test: `test_data_block_without_a_copy_is_listed_until_it_is_overwritten`.

**`EXCLUSIVE`.** A snapshot had 8 MiB, and its deletion freed 16 MiB: the deletion of a branch's last snapshot lets a deleted branch point merge. That layer is now measured
too. Test: `SnapshotTest.TheDeletionOfABranchAlsoFreesBlocksOfItsDeletedBranchPoint`.
