# K1300: A move's source kept the name of a deleted or renamed disk

- **Found by** a model tester of the fix for [K908](K908-moved-disk-and-old-stores.md), which had caused it.
- **Symptom.** A target of the destination failed just after a move, and the disk was then deleted or renamed. Until that target's resync, the former name was still listed,
  its opens and deletions hung, and no disk could take it. `disk create --if-not-exists` succeeded, and created nothing.
- **Cause.** The settlement deleted the source only with both targets of the destination in sync. The source's entry counts as the disk if no other pair has that name.
- **Fix.** The settlement waits only for the floors. Both stores have had the data and the header since before the commit; see [the design](../giving-up-copies.md).
- **Cost.** If `force` selects a store that failed between the commit and the activation, the complete disk returns as `NAME.unverified-*`, as in release 0.3.0.
- **Test.** `DegradedDestination` in `tests/simulation/tests/move_test.cpp`.
