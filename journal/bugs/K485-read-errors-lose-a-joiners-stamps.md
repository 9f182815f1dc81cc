# K485: Brief read errors on a joiner replaced its intact stamps by lost ones

Found by the core tester, a model, in a random fault run. Partly fixed.

**Symptom.** A joiner's reads failed for 50 ms at the start of its resync, the source died during the copy, and the
joiner was forced. All 2,048 blocks of an idle disk that both targets had saved gave `EIO` for good.

**Cause.** `drop_restamped_extents` read the old stamps once, and took an unreadable block for a corrupt one. It stored
the block and its mirror as lost until the end of the copy, so the recovery gave up all their extents.

**Fix.** If a failed read prevents the comparison, the joiner applies nothing further, and reads again at each tick:
for 30 s after an I/O error or changing bytes, and for 2 s after the same wrong bytes. The time is summed for each block
over the sessions of a resync, so a bad sector and a link that breaks cannot stop it together. The only other read of
a joiner's blocks in the replication code, `FetchBlocks`, already reports unreadable blocks as such.

**Cost.** A joiner with bad sectors in both a stamp block and its mirror is in sync 30 s later for each message that
carries such a block. With `min_copies = 2`, writes wait that long. `status` at first gave no reason for this wait;
`UnreadableStamps.AreReportedAsTheWaitingReason` fails without the one that it gives now.

**What remains.** Longer read errors look like a bad sector, and have the old effect. Three alternatives were rejected
without being built. An unlimited wait would keep a pair degraded because of blocks that the source has. New data under
the old stamp could show another disk's bytes after `force`. Dropping the extents was K233.

**Tests.** `UnreadableStamps.AreComparedOnceTheReadErrorsEnd` fails without the fix. Two tests beside it have a bad
sector, and `AreComparedAfterAMinuteOfReadErrors` is the expected failure. The tester's script kept the errors until the
first data arrived, so it now reaches its own timeout of 30 s. With the errors ended after 1 s or 10 s, all blocks are
intact; the old program loses all of them in the first of these variants too.
