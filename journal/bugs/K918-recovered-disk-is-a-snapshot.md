# K918: A recovered disk reads as its first snapshot

Found by a model tester. `recovered-ID` had old data without an error, and its current layer had no name.

**Cause.** A disk's own layer is its oldest, but the repair made it the head.

**Fix.** The head is [derived from the other entries](../repair-of-lost-entries.md). If it is not unique, the disk reads as lost, and each candidate gets a name.

**Tests.** `SnapshotRepairTest.ADiskThatHasLostItsEntryKeepsItsHeadSnapshotsAndClones`, and the three tests after it. The first replaces a test that expected `check` to keep failing.

**Cost.** None.
