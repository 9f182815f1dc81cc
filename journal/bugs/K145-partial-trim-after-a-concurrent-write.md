# K145: On a full store, a trim of part of a block still got ENOSPC

Found by the final tester, a model, in the fix of K65.

**How it showed.** The trim failed if another client wrote the same bytes just after the store had refused it.

**Cause.** After the refusal, `write_zeros` succeeded only if the bytes read as zeros, and that read saw the other write.

**Fix.** It then writes the zeros again, which is now an overwrite. No cost.

**Test.** `test_partial_trim_succeeds_beside_a_write_that_gets_freed_space`.
