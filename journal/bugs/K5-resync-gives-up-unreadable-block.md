# K5: A resync stores an unreadable block as beyond repair

Found by the store, history and replication testers, all models.

**How it showed.** After 0.3 s of read errors on the source of a resync, blocks gave `EIO` for good although the source still had them.
`status` said `redundant`, and `check --repair` then freed the disk's data.

**Cause.** The source sent every block that it could not read as lost. A lost block has no checksum, so the joiner refused every later copy.

**Fix.** A block with an I/O error, or whose peer has not answered, is never sent as lost. The source copies the other blocks, and repeats
the read until it succeeds or the block is overwritten. Its `waiting_reason` names the extent. A block that fails its checksum on the source and has no
copy on the joiner is still sent as lost, but any read or scrub now repairs it, because the log positions identify the
version ([K2](K2-repair-takes-older-version.md)). That also holds for blocks that earlier releases stored as lost.

I considered letting the joiner join with the block marked as lost, since it now stays repairable. `status` would then allow the replacement
of the only disk that has the block, and the joiner's older version would be overwritten ([K85](K85-truncated-store-feeds-resync.md)).

**Cost.** A sector that stays unreadable on the only in-sync target keeps that shard at one in-sync copy until the block is overwritten or trimmed.

**Scripts.** The testers' scripts that wait for `redundant` before they end the read errors can no longer finish: that wait is the bug.

**Tests.** `ResyncSafety.WaitsForABlockThatIsUnreadableOnTheSource`, `ResyncSafety.CopiesAllButABadSectorAndEndsWhenItIsOverwritten` and
`BlockVersion.BlockThatAResyncGaveUpIsRepairedFromACopyThatTurnsUp` in `replication_test`.
