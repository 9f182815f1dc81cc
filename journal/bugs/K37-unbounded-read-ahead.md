# K37: One client's read-aheads took gigabytes on a target

Found by the cache tester, a model.

**How it showed.** 512 reads of one block fetched 450 MiB, and four such connections got both targets excluded.

**Cause.** Every miss started its own read-ahead, and no memory limit covered those bytes.

**Fix.** A host has at most one read-ahead in flight for each extent, and 8 for each shard. The second bound covers the
same load spread over many extents. Every other read is within the NBD server's limits.

**Cost.** A ninth concurrent sequential reader of one host and shard reads single blocks until a read-ahead ends.

**Test.** `Resources.ConcurrentMissesStartFewReadAheads` (450 MiB before the fix, under 10 MiB after).
