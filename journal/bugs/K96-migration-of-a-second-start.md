# K96: A live migration erased the protection against a second start

- **Found by** the connectors tester, a model.
- **Symptom.** Two VMs had read one disk. One migrated, the other wrote, and the destination then overwrote that saved write.
- **Cause.** The destination has its source's memory, but not its state on the host. It took the other VM's write for one of its source.
- **Fix.** A destination that opens a disk with several VMs and no writer becomes stale at any other client's write, as a booted VM does. It counts the VMs by bisecting their claims.
- **Cost.** Up to two round trips for each bit of the disk's open count, at such an open. If the source itself first writes during that migration, the destination is stale too.
- **Test.** `test_migration_keeps_the_protection_against_a_second_start` in `tests/cluster/test_client_state.py`.
