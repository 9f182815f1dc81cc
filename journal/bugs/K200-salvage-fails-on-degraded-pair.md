# K200: `disk export --salvage` copied nothing if one block was unavailable

Found by the second operator tester, a model, in the fix of K3-K5.

**How it showed.** With one target dead and one bad block on the other, the salvage exited with 1 and deleted its file, although 2,047 of 2,048 blocks were readable.

**Cause.** It skipped only lost blocks. Since K3 such a block is unavailable, because the absent target may have a copy. An unavailable map block failed the allocation query too.

**Fix.** The salvage lists an unavailable range like a lost one, since it changes nothing. The allocation query reports the range of an unavailable map block as allocated, which is always a safe answer. No cost.

**Test.** `test_export_salvages_around_an_unavailable_block`; both cases fail without the fix.
