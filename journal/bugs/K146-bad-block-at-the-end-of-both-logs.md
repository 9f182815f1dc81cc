# K146: One bad block at the end of each target's log stops all I/O after a power cut

Found by the final tester, a model, in the fixes of K77 and K123. Commit 3321fdc cut both logs and served.

**How it showed.** Nothing served, and `status` advised to move the store of each target aside. `force` restored all 20 writes, as a rollback.

**Cause.** A target drops a doubtful end of its log only once it knows its peer's position, and a target whose store is not open gives none.

**Fix.** One bad block no longer leaves a doubt. The [end marker and the parities](K23-damaged-last-batch.md) restore a header, a description or a data block of the last batch. A bad
block behind the marker is ignored. If the marker itself is bad, a complete batch in its place would have left a marker of its own, so the log ends there, as a torn one.

**Cost.** That of K23. With two or more bad blocks in the last batch of each log, the volume still waits for `force`, and `status` advises to keep both stores.

**Tests.** `test_flipped_bit_in_the_last_header_does_not_block_a_cold_start[2]`, `EndMarkerTest.OneUnreadableBlockAfterTheDataNeedsNoPeer` and
`EndMarkerTest.OneBadDataBlockOfTheLastBatchIsRestored`.
