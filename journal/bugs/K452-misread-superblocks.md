# K452: One misread of the superblocks marked a store as lost

Found by a core tester, a model. The last section closes it.

**How it showed.** One read of the superblocks returned zeros on the only in-sync target. No write was saved until its restart. No data was lost.

**Cause.** The check for an overwritten store set a permanent error after one read.

**Fix.** A second read, 100 ms later, must confirm the first.

**Cost.** An overwritten store is noticed 100 ms later.

**What remains.** A misread that covers both reads still needs a restart. The error stays permanent, because intact superblocks do not show that the rest of a store is intact after another program has written it. Only
a new recovery shows that, and a running target cannot do one; that was not tried. `test_writes_resume_after_a_longer_misread_of_the_superblocks` in `tests/known_bugs` shows it.

**Test.** `StoreFault.OneMisreadOfTheSuperblocksDoesNotStopTheOnlyCopy` in `replication_test` fails without the fix.

## Closed in 0.3.0

If the superblocks read intact again, the target writes its end markers, checkpoint streams and roots anew, as a scrub does, and the store counts again. Data blocks have checksums.
`test_writes_resume_after_a_longer_misread_of_the_superblocks` replaces the expected failure.
