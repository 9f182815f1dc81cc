# K21: A full resync erases the joiner first

Found by the store, operator and overrides testers, all models.

**How it showed.** After many discards, one flipped bit on the source lost a block that the joiner had held intact. Forcing the joiner during
the copy lost data that was saved in sync, and every disk if its store was full.

**Cause.** The joiner dropped its copy before it had received anything, in three cases.

| Case | Fix |
|---|---|
| The source has dropped tombstones after the base | Nothing is dropped. Only the discards were unknown: the source now asks for the joiner's list of mapped blocks, discards those that it lacks itself, and copies what has changed |
| An override, or diverged commits | The source first reads every block that has not changed since the last common record, and repairs it from the joiner (`copy_verifier.h`) |
| No room for the new metadata beside the old | The joiner collects a full copy in memory, and drops the old one when that is complete. The replacement no longer needs the source |

For the third case I first let the resync wait for space. In 23 of 600 simulator seeds a full store then never became redundant.

Two windows remained after those fixes, and are closed too.

| Window | Fix |
|---|---|
| After an override, a data shard was still cleared before its copy | The joiner drops only its log (`ShardStore::drop_history`). The source compares the lists of mapped blocks, and then overwrites the rest. The kept blocks are dated to LSN 1, because an LSN of the discarded log would look like an unfinished resync for as long as it is ahead of the new log |
| A crash while the metadata was written from memory left none | The new copy is saved in `data_directory` first, and a start completes the replacement (`staging_file.h`) |

Before it drops its log, the joiner commits the records that both logs share. Its commit mark lags, so they can be saved writes.
The discard of a stamp block now also drops the extents whose stamps it changes, as a new stamp block does.

**Cost.** A full copy after an override reads the shard twice. The third case needs memory for the metadata shard, about four times while it is written, and that much once in `data_directory`; without that space the pair stays degraded. The protocol between the targets changes, and store format 3 has a new log entry and checkpoint operation.

**Scripts.** `known_05_forced_joiner_discards_data.py` waits for 2 MiB of a full copy that no longer happens.

**Tests.** `ResyncSafety.UntrackedDiscardsCostTheJoinerNoOtherBlock`, `ResyncSafety.SourceRepairsItsBlocksBeforeAFullCopy` and
`MetadataResync.AFullStoreKeepsTheOldCopyUntilItHasReceivedTheNewOne` in `replication_test`. The last replaces `AFullStoreDropsTheOldCopy`, which asserted the bug.
`ResyncAfterOverride.*`, `MetadataReplacement.*` and `tests/faults/test_repeated_force.py` cover the two windows.
