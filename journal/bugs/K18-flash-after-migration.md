# K18: After a live migration, a UEFI variable store dropped all changes

- **Found by** the clients tester, a model.
- **Symptom.** If a variable changed after the destination's start, the migration completed, but no later change reached the disk, and the next migration failed.
- **Cause.** QEMU's pflash device reads its whole disk at the start, and rewrites all of it after a migration. That write was refused for the outdated read, and pflash ignores errors.
- **Fix.** If the first write request of a migration's destination covers the whole disk, its earlier reads are forgotten. A write that covers only the outdated read does not count,
  because that is what a lost update looks like.
- **Large devices.** QEMU splits the rewrite of more than 32 MiB, as on AArch64. So a first write of the first 32 MiB counts too, on a disk of up to 256 MiB, the largest
  flash device of QEMU. The test sends those requests through QEMU's block layer; no AArch64 machine was run.
- **qcow2.** It was listed as affected, by reasoning, but is not: QEMU rereads the header after a migration, which empties the set of reads. The tester's script passed
  with a variable store in qcow2, on the code before this change.
- **Cost.** The earlier reads of a destination whose first write is such a request are not validated.
- **Test.** `test_destination_may_replace_a_flash_device_that_it_has_read` and `test_destination_may_replace_a_flash_device_in_several_requests` in `tests/cluster/test_client_state.py`.
