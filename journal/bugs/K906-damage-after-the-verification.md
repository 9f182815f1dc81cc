# K906: A spare replaced the only intact copy of a block that was known to be corrupt

Found by a model tester.

**Symptom.** A bit of the survivor's store flipped in the second half of `spare_delay`, and a read failed. The spare replaced the other target all the same, whose intact copy was then refused.

**Cause.** The verification ran once, from half of `spare_delay` on, and its result never changed. The one before the format of a damaged store was kept in the same way.

**Fix.** `SoleCopyVerifier` serves both. It receives each block that any read of the shard finds corrupt, and repeats its pass for as long as the result is needed. The verification for a spare
starts only at the end of `spare_delay`, and ends 6 s after the last offer of a fitting spare.

**Cost.** A replacement is later by the time of one pass, but at most by half of `spare_delay`. While it waits, the survivor reads its data at most half of the time.

**Limit.** Damage that no read has found when the spare is assigned is [K1268](K1268-damage-after-a-spares-assignment.md).

**Test.** `test_block_that_is_damaged_after_the_verification_stops_the_replacement`.
