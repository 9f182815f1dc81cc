# K917: After a template's repair, a running clone reads another disk's data

Found by a model tester. A template lost its catalog page and header. The operator deleted `recovered-ID` and created a disk, whose data the running clone then read.

**Cause.** The layer returned as an ordinary disk with a new id, which the clone's layer lock did not protect.

**Fix.** A lost entry keeps the id by which another entry or an open chain refers to it, and returns as a layer; see [the design](../repair-of-lost-entries.md).

**Tests.** `SnapshotRepairTest.ARunningCloneKeepsTheLayerOfATemplateThatHasLostItsEntry` and `AMergedLayerOfAnOpenChainKeepsItsSlot`.

**Cost.** None.
