# K1661: After `force`, a rolled-back disk read as a snapshot that nobody had chosen

- **Found by** the model tester of K1660, as the same mistake in the truncation.
- **Symptom.** While a target was down, a disk was rolled back to the older of two snapshots. That target was forced during its resync, and the disk then had the newer
  snapshot's content: neither the last saved write nor the rollback's.
- **Cause.** The former head was truncated at once. A store with the new data shard and the old catalog still reads the disk through that layer, and so shows its parent.
- **Fix.** An unneeded layer of an existing disk is truncated only with the evidence of I26, unless it is empty or has the same parent as the head. Nothing is merged into it meanwhile.
- **Cost.** One heartbeat for such a rollback, and for an incremental import. In a degraded pair the discarded data keeps its space until the resync, except after a rollback to the snapshot below the head.
- **Test.** `ResizeRollback.RollbackToAnOlderSnapshotIsKeptOrLost`.
- **Not changed.** The layers of a deleted disk are freed at once, so that a full degraded store can be emptied. If `force` restores that disk, it can lack its newer blocks (K1228). By the code, so can the range that a shrink has cut off.
