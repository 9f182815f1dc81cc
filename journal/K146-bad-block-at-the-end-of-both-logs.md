# K146: One bad block at the end of each target's log stops all I/O after a power cut

Found by the final tester, a model, in the fixes of K77 and K123. Commit 3321fdc cut both logs and served. Open.

**How it showed.** Nothing served, and `status` advised to move the store of each target aside. `force` restored all 20 writes, as a rollback.

**Cause.** A target drops a doubtful end of its log only once it knows its peer's position, and a target whose store is not open gives none.

**Done so far.** `status` advises to move a store aside only if the peer has opened its own, and otherwise to keep both and force one. K77's fix stays,
because a cut log silently lost saved writes.

**The fix to try.** A target that has not opened its store could report the end of its intact log. That proves nothing if both damaged batches are the same
committed one, so it needs a rule for that case first.

**Test.** The expected failure `test_one_bad_header_on_each_target_does_not_block_a_cold_start`.
