# K1312: After the loss of all layered entries, a recovered disk reads zeros

Found by a model tester. A disk and its snapshot, the only one in the pair, lost their catalog pages and headers. The head returned as a disk that read zeros in place of its parent's data, and the repair listed no loss.

**Cause.** The repair took a catalog without a `LayerRecord` as proof that no lost entry had had one.

**Fix.** That holds only for one lost entry, or for an intact header from before the entry copies. Otherwise the holes are lost data, as they already were beside any other layer, and the repair says that each disk may be only an older layer.
A stored mark for pairs with layers was rejected: it needs a new format, and release 0.3.0 has not written it.

**Tests.** `SnapshotRepairTest.TheLossOfAllLayeredEntriesTurnsNoDataIntoZeros` and `RepairTest.SeveralDisksWithoutACopyOfTheirEntriesLoseNoData`.
`RepairTest.TheLossOfAllBlocksButTheMapsLosesNoData` expected holes to read as zeros in a state that cannot be told from this one. It now reads every written block, and expects the zeros after `--zero-lost`.

**Cost.** If several disks without layers lose both their page and their header, their unwritten blocks fail reads until `--zero-lost`.
