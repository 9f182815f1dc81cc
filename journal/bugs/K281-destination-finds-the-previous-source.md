# K281: A destination takes the VM's previous source for its own



- **Found by** the third hosts tester, a model. It is a regression from the fix of K217, which lost saved data and therefore stays.
- **Symptom.** A VM migrates from A to B. C starts while A still exists, and B first writes after that. B migrates to C, and every request of the guest to that disk fails.
- **Cause.** C takes the last writer, A, for its source, so B's write is a third client's. C sends no request before it runs, so nothing fails the migration in time.
- **Attempt.** C took the newest older VM for its source. That was built, and fixed this case. But it brought K217 back where B is another VM that has once migrated:
  A migrates to C, B writes, and C overwrites that saved write. The host gets the same opens and writes in both cases, and A flushes at its exit as it does at a migration.
- **Fix.** C's open fails while a writer and a newer VM are both connected, so the migration does not start and the guest runs on. It succeeds once A has exited or B has written.
- **Cost.** One more round trip at a destination's open. That also refuses a migration during which B would not have written, and one that is repeated while its abandoned destination exists.
- **What remains.** Only a refusal can help, and in two cases it would end a promised use that looks the same at C's open. If A has not written either, C finds two VMs that
  only read, as on a shared base image. Behind `qemu-storage-daemon`, C finds a writer and a daemon that only reads, as during a backup.
- **Why no later decision helps.** One idea was to keep C unless another client has flushed since its open, because a source flushes at the end of its migration. But A may migrate
  into a file before C opens, while B is another guest. QEMU's `nbd_send_request` trace of that run, and of the chained migration, both show: A flushes, C opens, B writes, C writes. The
  chain has one more flush of B, which any guest can send. C's write must fail in the first run, or it replaces B's saved write, and must succeed in the second. No host can do both.
- **Tests.** `test_migration_through_a_file_keeps_the_protection` has that first run.
  `test_destination_is_refused_while_the_previous_source_is_the_writer` in `tests/cluster/test_client_state.py`. `test_migration_keeps_the_protection_against_a_vm_that_has_migrated`
  now expects the refusal. `tests/known_bugs/test_chained_migrations.py` has expected failures for the rest.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** `attach --from` names the source (`tests/cluster/test_hidden_clients.py`). Through a plain name, a destination among several clients is still stale after any write, which is now a documented limit.
