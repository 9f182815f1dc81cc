# K626: After a migration, other layouts of a flash device drop all changes

- **Found by** the second clients tester, a model. **Open.** No fix was tried, because a wider rule would widen [K625](K625-flash-rule-loses-an-update.md).
- **Symptom.** That of [K593](K593-flash-in-a-part-of-a-disk.md).
- **Cause.** Its rule rejects a read of the firmware's code from the same disk, a probe of the format, a LUKS header at an offset, the block status of a copy-on-read filter, `qemu-storage-daemon`, a reconnect, and a disk of more than 256 MiB.
- **Test.** `tests/known_bugs/test_flash_devices.py` has the filter as an expected failure.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** An attachment tracks no reads. Through a plain name the write is still refused, which is now a documented limit. Tests: `tests/cluster/test_block_graphs.py`.
