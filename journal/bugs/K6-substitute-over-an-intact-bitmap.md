# K6: A host stored a substitute over an intact bitmap

Found by the replication tester, a model.

**Symptom.** After one second of read errors on the only in-sync target, `check` reported the free extents of a group as
leaked.

**Cause.** The primary answered every failed read of a metadata block with a lost image, and an exclusive pin stored the
substitute.

**Fix.** The primary sends that image only for a block that is corrupt on every target, that the operator has given up,
or that is an obsolete block of a journal ring. Otherwise the pin fails with `unavailable`. A refill skips such a
bitmap, or treats its shard as full for a second. A creation skips such a slot pool, a cleanup is repeated, and a host's
start waits for the superblock.

**Cost.** While a block is unavailable, a trim that needs its bitmap fails, and a host that needs the superblock does
not start. Both used to continue with a substitute.

**Tests.** `UnavailableBlockTest.NoSubstituteReplacesABitmapThatMayHaveACopy` and `AHostWaitsForTheSuperblock` fail
without the fix. The tester's script passes.
