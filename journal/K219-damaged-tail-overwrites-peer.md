# K219: A damaged, uncommitted record replaces the peer's saved block

Found by the second core tester, a model.

**How it showed.** At a power cut one target was two batches ahead, and one bit of such a record flipped. The block failed with `EIO` on both targets afterwards. For a journal or map block, other saved writes did too.

**Cause.** The longer log won by its position alone. Its damaged record was committed, and the resync copied the block as lost over the peer's intact, saved version.

**Fix.** Before a target acts on a peer's shorter log, it reads the records that the peer lacks. If one is damaged, it truncates its log to the peer's end. That needs a peer that is in sync,
and that no marker, floor or commit mark shows to be an old copy. Serving the peer's older block instead would be wrong: a host's resend would count as a duplicate of the damaged record.

**Cost.** A recovery reads those records once. If the peer is in fact an old copy that lacks only records without a commit mark, which follows within 20 ms, and one of those is damaged here too, they revert
silently, where one block used to fail. The two cases look the same, and the first needs only one fault. A target whose peer does not answer still commits its whole log.

**Tests.** `DamagedTail.*` in `replication_test`.
