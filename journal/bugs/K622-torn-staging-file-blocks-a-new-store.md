# K622: A torn staging file blocked the resync of a replaced store

Found by a tester (a model), on the real programs.

**How it showed.** A joiner was killed while it wrote `metadata.staged`, and returned with a blank store. Its metadata shard never resynced, although the peer served.

**Cause.** Since the fix of K561, a shard at LSN 0 waits until that file is intact. A new store has LSN 0 too.

**Fix.** A target removes the file after it has formatted its store, which it does only while its peer serves every shard. A removal before the format would lose the file of a store whose format is then refused.

**Not covered.** After a crash between the format and the removal, or an operator's `format`, a torn file stays. That is [K660](K660-damaged-staging-file.md).

**Test.** `test_torn_staging_file_does_not_block_the_resync_of_a_new_store` fails without the fix.
