# K1660: After `force`, a trimmed extent read as an older snapshot

- **Found by** a model tester of the fix of K1371.
- **Symptom.** A disk had two snapshots. While a target was down, an extent was trimmed and the newer snapshot deleted. That target was forced during its resync,
  and the disk then had the older snapshot's content: neither zeros nor the last saved write.
- **Cause.** A merge freed the parent's extent without the evidence of I26 if the child's entry was an opaque hole. A store with the new data shard and the old maps
  has neither the flag nor the parent's blocks, so the grandparent's show.
- **Fix.** Such an extent needs that evidence if there is a grandparent. Without one, the blocks read as the trim's zeros.
- **Cost.** One heartbeat for each such batch. In a degraded pair the extent keeps its space until the resync.
- **Test.** `ResizeRollback.TrimAboveADeletedSnapshotIsKeptOrLost`.
