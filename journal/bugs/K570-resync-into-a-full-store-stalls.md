# K570: A resync into a full store did not finish

Found by simulator seed 3327 at commits a0af5dc and a112d7d, during a model's review of the tests.

**How it showed.** The stores had 4 MiB and the workload kept them full. After a restart at a new address, target-0 rejoined four of seven shards. Each resync of shard 0 then failed, and 60 s after the last fault
`status` said `the store is full: it lacks 64.0 KiB of capacity for what target-1 holds or has reserved for hosts`. Three shards thus kept one copy, and the seed failed for liveness.

A model then repeated it on real processes: fill stores of 4 MiB, create disks until that is refused, and repeatedly delete a disk and create one under a new name. A restarted target stayed out after 26 names.

**Cause.** Journals, client records and catalog pages need no admission, and are never freed. In-sync targets store them without a limit, but a joiner accepted them only in half of its spare blocks, which the journals alone
can fill. In the seed, that was 23 blocks beyond a capacity of 417; the source held 26, and later 39. Shards 1 and 6 had no quota, so their stamp pass waited for the metadata shard.

**Partial fix.** `Keepalive::metadata_overflow` tells a joiner whose store is no smaller by how much the source exceeds that limit, and the joiner may reserve that much more, for any shard, within its spare blocks.
The value is 0 in every other state. It costs 8 bytes in each keepalive. A higher fixed limit was rejected: outdated blocks of other shards could then fill the joiner further than its source, until compaction frees nothing.

The longer message changes the course of every seed. A temporary build that packed the value into an existing field reached the same resync of seed 3327, and passed.

**Open.** The source can exceed even its spare blocks, because the catalog has 256 first pages. On real processes the target now rejoined after 42 names, and stayed out after 50.
By calculation, the pages and the journals fit once the capacity exceeds about 20 MiB. Admission of new pages in `Catalog::insert_entry` and `Catalog::move_entry` would stop the growth, and was not tried.

**Tests.** `MetadataOverflow`: three tests fail without the fix, and `ATargetRejoinsASourceThatExceedsItsSpareBlocks` is the expected failure.
