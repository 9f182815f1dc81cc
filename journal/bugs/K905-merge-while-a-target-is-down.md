# K905: After `force`, a disk whose snapshot had been deleted lost old writes

- **Found by** a model tester.
- **Symptom.** A snapshot was deleted while a target was down. After half a resync, that target was forced. Nearly all of an unwritten disk read as the snapshot, and clones read zeros.
- **Cause.** The merge freed an extent once its copy was committed, on one store. The resync copied the new map before that copy.
- **Fix.** A batch gives up no extent before `confirm_redundancy` has succeeded. The rest of the merge follows once both targets are in sync; see [the design](../giving-up-copies.md).
- **Cost.** A deletion in a degraded pair frees only the extents that need no copy, and its layer still counts toward the limit of 32. Each batch takes one round trip to the monitors.
- **Test.** `ResizeRollback.SnapshotDeletionBeforeItUndoesNoEarlierWrite`, and `tests/unit/disk/deferred_merge_test.cpp`.
