# K18: After a live migration, a UEFI variable store dropped all changes

- **Found by** the clients tester, a model.
- **Symptom.** If a variable changed after the destination's start, the migration completed, but no later change reached the disk, and the next migration failed.
- **Cause.** QEMU's pflash device reads its whole disk at the start, and rewrites all of it after a migration. That write was refused for the outdated read, and pflash ignores errors.
- **Fix.** If the first write request of a migration's destination covers the whole disk, its earlier reads are forgotten. A write that covers only the outdated read does not count,
  because that is what a lost update looks like.
- **Limit.** A flash device above 32 MiB, as on AArch64, or in qcow2 is written in several requests, and still needs a shared disk.
- **Cost.** None.
- **Test.** `test_destination_may_replace_a_flash_device_that_it_has_read` in `tests/cluster/test_client_state.py`.
