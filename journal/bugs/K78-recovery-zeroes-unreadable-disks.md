# K78: Read errors during the recovery after a rollback zeroed every disk

Found by the metadata tester, a model.

**Symptom.** After 1.8 s of read errors at the first open, 32 of 32 saved blocks read as zeros, and no lost range was
listed.

**Cause.** The recovery took a failed read of stamps as final, found no mapping to mark in the images of the unreadable
map blocks, and zeroed the extents that the intact maps still pointed to.

**Fix.** An unavailable block or copy of stamps fails the recovery, and the next open repeats it. A map block that is
lost on every target is stored as lost before any extent is zeroed. An unavailable data copy no longer counts as zeros
when a lost stamp block is restored from it, except during `check --repair --allow-degraded`.

**Cost.** No disk opens after a rollback while a block that the recovery reads is unavailable, until the other target
answers or the operator gives the block up.

**Tests.** `UnavailableBlockTest.ARecoveryWaitsForUnavailableStamps` and
`NoCopyOfAMapBlockLeadsToExtentsThatARecoveryHasZeroed` fail without the fix. The tester's script passes.
