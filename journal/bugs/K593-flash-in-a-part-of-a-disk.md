# K593: After a migration, a UEFI variable store in LUKS dropped all changes

- **Found by** the clients tester, a model.
- **Symptom.** That of [K18](K18-flash-after-migration.md), with a `luks` node, or a `raw` node with `size` or `offset`.
- **Cause.** The rewrite of a flash device was recognized only if it covered the whole disk.
- **Fix.** The reads of a VM with `-incoming` are also forgotten if its first write has at least 64 KiB and starts to replace the one range that it has read, apart from a LUKS header and key slots.
  QEMU's LUKS driver splits that write at 1 MiB. The rule does not apply once the connection has probed a geometry, which QEMU does for a disk but not for a flash device.
- **Rejected.** To drop every read that the first write covers, because that is what a lost update looks like.
- **Cost.** A migrated guest whose device has no geometry probe, or whose QEMU has reconnected, is not checked for outdated reads if its first requests have that same pattern.
- **Not checked.** Other releases than QEMU 7.2.
- **Tests.** `test_flash_device_in_a_part_of_a_disk_migrates` in `tests/cluster/test_block_graphs.py`. `test_overwrite_of_an_outdated_read_fails_on_a_disk` there shows the rule's bounds.
