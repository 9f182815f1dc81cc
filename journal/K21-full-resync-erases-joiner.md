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

**What remains.** After an override, a data shard is still cleared before its copy, so forcing that joiner during the copy keeps only what it has
received. The operator has accepted the loss of that copy by then. A joiner that crashes while it writes the metadata from memory has none until the next resync.

**Cost.** A full copy after an override reads the shard twice. The third case needs memory for the metadata shard, twice while it is written. The protocol between the targets changes.

**Scripts.** `known_05_forced_joiner_discards_data.py` waits for 2 MiB of a full copy that no longer happens.

**Tests.** `ResyncSafety.UntrackedDiscardsCostTheJoinerNoOtherBlock`, `ResyncSafety.SourceRepairsItsBlocksBeforeAFullCopy` and
`MetadataResync.AFullStoreKeepsTheOldCopyUntilItHasReceivedTheNewOne` in `replication_test`. The last replaces `AFullStoreDropsTheOldCopy`, which asserted the bug.
