# K208: With `min_copies = 2`, writes wait for good for a smaller store

Found by the final tester and the second core tester, both models.

**How it showed.** Full stores had grown to unequal sizes. After a power cut, the smaller one never rejoined a shard ("it lacks 1.4 MiB"), so that shard's writes waited.

**Cause.** Alone, the primary raised the quota into its larger store, and its store committed the writes that waited for the second copy. The joiner could not hold them,
and no trim could be saved without it. Credit for unflushed overwrites had the same effect.

**Fix.** No quota grows while its shard has fewer than `min_copies` copies. With `min_copies = 2`, the smaller store also limits the shards that are in sync while it still copies another.

**Cost.** During such an outage, writes without a flush wait once the shard's quota is used up.

**Tests.** `RequiredSmallStore.*` in `replication_test`.
