# K84: A failed write passed as durable after a restart

Found by the power tester, a model, with a loop device.

**Symptom.** A write failed, the target restarted, and a later power cut lost a saved write. After a failed `target grow`, it made the store
unusable.

**Cause.** A start assumed that one sync makes everything durable that is readable. Linux's page cache keeps the data of a failed write
readable, and never writes it again.

**Fix.** A start writes again whatever a failed write can have left and the new process relies on: both superblocks, both roots of each group, and
the intact data blocks of each group's last batch. It writes only bytes that it has verified, and a differing copy before an equal one. Other writes
count only after a sync or a later write of the same process has succeeded.

**Cost.** At each start, two writes, and two more and up to 1 MiB for each group.

**Tests.** `StoreTest.BatchOfAFailedWriteIsWrittenAgainBeforeItIsDurable` and
`GrowthTest.SuperblockOfAFailedWriteIsWrittenAgainBeforeTheSpaceIsUsed` fail without those writes. The roots have no test of their own. Both scripts pass.
