# K986: A writer of a preallocated range outruns a resync

- **Found by** a model tester.
- **Symptom.** A client wrote 1 GiB while the link carried 515 MiB, and the data kept one copy.
- **Cause.** The copy earned two blocks for each block that the shard gained, and half a block for any other write. A first write of a reserved block adds to the copy without a gain, and so does an overwrite of an unchanged block ahead of the cursor.
- **Fix.** At its append, the source asks the store whether each block is new to the copy: it has no data yet, or it is ahead of the cursor and unchanged since the joiner's base. That replaces the count of live blocks.
- **Cost.** Up to two lookups of the index for each written block, only during a resync. Beside overwrites of many different blocks the copy now runs up to four times as fast, so the busiest disks are slowed sooner on a full link.
  Rewrites of hot blocks, and all overwrites during the resync of a blank store, earn as little as before.
- **Test.** `MappedRange/ResyncBesideABulkWriter` in `replication_test`.
