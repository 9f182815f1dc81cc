# K485: Brief read errors on a joiner replaced its intact stamps by lost ones

Found by the core tester, a model, in a random fault run.

**Symptom.** A joiner's reads failed for 50 ms at the start of its resync, the source died during the copy, and the
joiner was forced. All 2,048 blocks of an idle disk that both targets had saved gave `EIO` for good.

**Cause.** `drop_restamped_extents` read the old stamps once, and took an unreadable block for a corrupt one. It stored
the block and its mirror as lost until the end of the copy, so the recovery gave up all their extents.

**First fix.** If a failed read prevents the comparison, the joiner applies nothing further, and reads again at each tick:
for 30 s after an I/O error or changing bytes, and for 2 s after the same wrong bytes. The time is summed for each block
over the sessions of a resync, so a bad sector and a link that breaks cannot stop it together. The only other read of
a joiner's blocks in the replication code, `FetchBlocks`, already reports unreadable blocks as such.

**Cost.** A joiner with bad sectors in both a stamp block and its mirror is in sync 30 s later for each message that
carries such a block. With `min_copies = 2`, writes wait that long.

**What remained.** Longer read errors look like a bad sector, and have the old effect. Three alternatives were rejected
without being built. An unlimited wait would keep a pair degraded because of blocks that the source has. New data under
the old stamp could show another disk's bytes after `force`. Dropping the extents was K233.

**Fix.** Both timeouts and the deferred stamps are gone. The joiner fetches the source's checksums of the rewritten extents whose stamps it cannot compare,
stores the blocks that differ as lost, and installs the source's stamps at once. An equal block is valid under those stamps, whoever wrote it. Storing `unknown_stamp` for each
rewritten extent was not built: a full copy counts every extent as rewritten, so one changed block would cost 256. Sending the checksums with every stamp block would add up to 650 KB to each.

**Limit.** While the targets convert their checksums after an upgrade, equal blocks can differ in them; see [K1224](K1224-stamps-during-a-conversion.md).

**Tests.** `test_forced_joiner_with_unreadable_stamps_keeps_its_current_blocks`, `UnknownStamps` and `UnreadableStamps`.
With the default shards, the copy has not reached every shard's stamps when the source dies. Those extents are then reported as lost
(`test_shards_whose_stamps_were_not_copied_yet_return_no_wrong_data`), because no target has their stamps.
