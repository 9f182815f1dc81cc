# K130: One bad sector in unused stamps kept the pair degraded

Found by the storage tester, a model. It is a regression from the fix of [K5](K5-resync-gives-up-unreadable-block.md).

**Symptom.** A disk was deleted, one target got an empty disk, and on the other a data shard's block of stamps was unreadable. The resync waited for that block,
also after `check --repair --allow-degraded`.

**Cause.** The repair skipped every block of stamps whose extents are all free and empty, and nothing else writes one before a host reserves one of those extents.

**Fix.** A degraded repair reads those blocks too, and rewrites each that it cannot read from the metadata shard's copy.

**Cost.** Such a repair reads every block of stamps of the volume. Other repairs and checks read no more than before.

**Test.** `AbandonedBlockTest.ADegradedRepairRewritesUnavailableStampsOfFreeExtents`.
