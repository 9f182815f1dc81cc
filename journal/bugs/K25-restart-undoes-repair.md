# K25: A restart undid a repair

Found by the store tester, a model.

**Symptom.** A block that had been repaired failed with EIO after a clean restart.

**Cause.** The log's repair entry named the corrupt copy by its location. The moves of compaction are only in checkpoints, so a replay found the
block at its earlier location, and ignored the entry.

**Fix.** `VersionRepairEntry` names the version by its checksum, which identifies it now that it is keyed (K1). It also carries the CRC32C, for a block of an
older format. The entry is left out if a recovered record with that CRC is about to replace the block.

**Cost.** A new kind of log entry in format version 3.

**Test.** `StoreTest.RepairOfAMovedBlockSurvivesARestart` fails with the earlier entry.
