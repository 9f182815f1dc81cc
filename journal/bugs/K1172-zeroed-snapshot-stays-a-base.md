# K1172: After `--zero-lost`, incremental backups differ from their snapshot

Found by a model tester. Bitmaps and streams omitted the zeroed range, and succeeded.

**Cause.** The zeroing changed frozen layers, and their snapshots stayed verified.

**Fix.** Each such snapshot is committed as `unverified` before any zeroing.

**Tests.** `SnapshotRepairTest.ASnapshotWithZeroedDataIsUnverified`.

**Cost.** The next backup must be a full one.
