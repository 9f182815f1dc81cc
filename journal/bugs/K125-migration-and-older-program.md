# K125: A migration erased a VM's reads if the older client was no VM

- **Found by** the hosts tester, a model.
- **Symptom.** A program and a VM had read one disk. The VM migrated, the program wrote, and the destination then overwrote that saved write.
- **Cause.** The fix of K96 counted only VMs as possible sources, so the destination took the program's write for one of its source.
- **Fix.** An unknown program holds a claim of a third kind, and a destination counts these claims too. Tools need none, because their writes fail while a VM is connected.
- **Cost.** One advisory lock for each unknown program and disk, and two more round trips at a destination's open of a disk without a writer. If such a program is connected,
  and the source writes the disk for the first time during the migration, the destination is stale. No stored format changes.
- **Behind `qemu-storage-daemon`.** Two more cases were shown with real daemons. A daemon as the destination did not count its possible sources; now it does. And a daemon
  whose reads another instance had overwritten could still migrate, because only its first write validated them. Now its flush does too, which fails the migration.
  That costs a daemon that has not written up to 16 reads for each flush.
- **Limit.** A second instance that is already the writer, and first overwrites the source's reads after the source's last flush, looks like the source itself: see K31.
- **Test.** `test_migration_keeps_the_protection_against_an_older_program` in `tests/cluster/test_client_state.py`;
  `test_guest_behind_a_daemon_migrates_unless_a_second_instance_writes` in `tests/cluster/test_hidden_clients.py`.
