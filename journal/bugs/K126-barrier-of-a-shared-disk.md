# K126: `disk set --single-writer` made a VM stale whose reads were current

- **Found by** the hosts tester, a model. It is a regression from the fixes of K15 and K16.
- **Symptom.** A shared disk was exported, its VM migrated, and the disk was converted. The VM's next write failed with `EIO`.
- **Cause.** The grant that the first shared write after an export commits is not announced. The destination's host took the read barrier from its older record, so a grant before the reads counted as one after them.
- **Fix.** While the known record still expects a shared grant, the barrier's revision is read from the header. Announcing the grant instead would make a write wait for every silent host.
- **Cost.** One read of the header for each client that reads much of such a disk before it writes. If the header is unreadable, the older record is used.
- **Test.** `test_shared_write_before_the_reads_does_not_count_after_a_change` in `tests/cluster/test_client_state.py`.
