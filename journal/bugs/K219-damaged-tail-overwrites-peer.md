# K219: A damaged, uncommitted record replaces the peer's saved block

Found by the second core tester, a model.

**How it showed.** At a power cut one target was two batches ahead, and one bit of such a record flipped. The block failed with `EIO` on both targets afterwards. For a journal or map block, other saved writes did too.

**Cause.** The longer log won by its position alone. Its damaged record was committed, and the resync copied the block as lost over the peer's intact, saved version.

**Fix.** Before a target acts on a peer's shorter log, it reads the records that the peer lacks. If one is damaged, and the peer is proven, it truncates its log to the peer's end.
Serving the peer's older block instead would be wrong: a host's resend would count as a duplicate of the damaged record. The first version also truncated for an unproven peer, which was
[K231](K231-read-error-drops-saved-tail.md), and ignored a silent one, which was [K232](K232-damaged-tail-with-late-peer.md).

**Cost.** A recovery reads those records once.

**What remains, and why.** After a reboot of both targets, lasting damage in those records needs `force`. Two executions leave the same bytes on every disk: the peer never wrote the records, or
it acknowledged them and returned with an old disk. Dropping them reverts saved writes in the second, and keeping them destroys the peer's saved block in the first. Only waiting loses nothing in both.
`test_damaged_unacknowledged_record_needs_no_override` in `tests/known_bugs` shows the wait.

**Tests.** `DamagedTail.*` in `replication_test`.

Under overload, the expected failure timed out. In the one run that was examined, the paused backup had been excluded before the power cut. Its `target_timeout` is now 20 s instead of 3 s, and it showed the bug in 13 of 13 runs.

A second model checked the removal of that race: it changes only the set-up of the test, and no assertion.
