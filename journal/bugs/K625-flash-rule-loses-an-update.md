# K625: The rule for flash devices erased the outdated reads of an ordinary disk

- **Found by** the second clients tester, a model. A regression of [K593](K593-flash-in-a-part-of-a-disk.md).
- **Symptom.** A disk was hot-plugged into a migrated VM, which read 64 KiB and wrote them back. That replaced another VM's saved write instead of failing.
- **Cause.** A connection without a probe of the geometry counted as a flash device, on a disk of any size. An NVMe device has no such probe, and neither has a reconnect.
- **Fix.** The rule needs a disk of up to 256 MiB, and the client's first connection.
- **Cost.** K593 returns for a larger disk, and for a destination that has reconnected: see [K626](K626-other-layouts-of-a-flash-device.md). To keep the probe in the client registry would avoid the latter, but changes its format, and was not tried.
- **Open.** An NVMe disk of up to 256 MiB, whose requests can equal those of a flash device. No fix was tried.
- **Tests.** `test_overwrite_of_an_outdated_read_fails_on_a_large_nvme_disk` and `test_overwrite_of_an_outdated_read_fails_after_a_reconnect` in `tests/cluster/test_block_graphs.py`. The open case is in `tests/known_bugs/test_flash_devices.py`.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** The rule is deleted. Tests: `tests/cluster/test_block_graphs.py`.
