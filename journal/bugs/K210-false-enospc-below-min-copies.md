# K210: With `min_copies = 2` and one target down, writes that fit failed with ENOSPC

Found by the second core tester, a model.

**How it showed.** In a store that was 75% full, three or four of seven writes failed instead of waiting, although all together filled only 92%.

**Cause.** A withheld write counts both as stored and as uncommitted, and the refusals of the resulting quota failed the next write.

**Fix.** That of [K207](K207-false-enospc-for-credit.md): the doubly counted space is unsettled, so the write waits for the second copy. No further cost.

**Test.** `test_write_waits_for_the_second_copy_of_withheld_writes`, which failed 3 of 3 times without the fix.
