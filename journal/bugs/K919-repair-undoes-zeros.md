# K919: A repair turns a clone's saved zeros into the template's data

Found by a model tester. After a lost journal, the repair reported no lost data, and blocks that were saved as zeros read as the template.

**Cause.** An unmapped extent of zeros did not count as evidence of a lost mapping.

**Fix.** Above a parent, every hole of a damaged map block is lost. Counting stored blocks instead would still miss a lost opaque flag.

**Tests.** `SnapshotRepairTest.ALostJournalDoesNotUndoSavedZerosAboveAParent`.

**Cost.** After a lost journal, such a layer loses the holes of up to 1,020 MiB even if no mapping was lost.
