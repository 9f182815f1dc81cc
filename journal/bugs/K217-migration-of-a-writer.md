# K217: The migration of a writer erased the protection against a second instance

- **Found by** the clients tester, a model.
- **Symptom.** A VM had written its disk, and a second instance opened it. The VM migrated, the second instance wrote, and the destination overwrote that saved write.
- **Cause.** A destination that found a writer assumed that every other client was stale. One that opened after the writer is not.
- **Fix.** The destination records that writer's open number, and becomes stale if a third client takes the disk over. The commit of its own takeover tests the same, because
  its host may not have seen the header in between.
- **The reverse case.** If the second instance migrated, its destination did not inherit its outdated reads. The flush of a VM with `-incoming` that has not written now fails if its reads are
  out of date, which fails the migration. It does not become stale, because a destination may still discard those reads.
- **Cost.** If a VM that has not written since its last migration migrates again while the old source is still connected, and first writes meanwhile, its destination is stale.
  Such a VM's flush repeats up to 16 reads. The client registry has one more field in version 3, which is not released.
- **Tests.** `test_migration_of_a_writer_keeps_the_protection` and `test_vm_with_outdated_reads_cannot_migrate` in `tests/cluster/test_client_state.py`.
