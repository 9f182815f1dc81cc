# K1265: A target that was started during a copy to its device opened the incomplete store

Left open by the fix of [K925](K925-incomplete-copy.md), and recorded by a model reviewer. It is partly fixed.

**Symptom.** The target served from the first part of the copy, and the rest then overwrote its saved writes.

**Cause.** A device has no leases, and the count of its written sectors was compared only between two failed attempts.

**Fix.** The first attempt compares that count too. It reads it once it has claimed the device, when no write of an earlier process is in flight. It reads it again after the monitors' acceptance, a sync that
writes out the copy's dirty pages, and the scan of all segment headers, which takes longer the larger the store is. A writer that is stalled is found by its descriptor in `/proc`.

**Cost.** One pass over `/proc` for each attempt to open a device.

**What remains.** A copy that writes nothing during the start, and whose process the target cannot see: between two runs of `dd`, from another machine, or stalled under another user while the target lacks root, as in the package's unit.
The store's content cannot show that. If the rest of the source has only free segments, the incomplete copy has every block that the complete one refers to.

**Two histories.** In one run of the expected failure's steps, the source's last nonzero byte was at 19 of 64 MiB, so the device was byte for byte the source before the copy had ended. In one history the operator stops there, as `dd conv=sparse` does,
and the target must serve. In the other, a second run of `dd` follows. The target reads the same bytes and counts in both, and gets the same messages.

**Attempts.** So only preventing or surviving the later write can help. As root, on a loop device and Linux 7.3:

| Attempt | Result |
|---|---|
| Verify every block before serving | `scrub` of the incomplete copy verified all 2,072 blocks |
| Hold the device with `O_EXCL`, and with `flock` | `dd` writes it |
| A write lease, as on a file | `EINVAL` |
| Set the device read-only after opening it | `dd` fails, but so do the writes through the open descriptor, with `EPERM` |

These options were only compared:

| Option | Finding |
|---|---|
| A trailer in the last block, which matches a token in the superblock that each start changes | Not built. It is the only evidence of a sequential copy's end. An existing store has no free block there, and a new one would be smaller than its peer on an equal device. It also fails for a copy that is not sequential |
| Cached pages of the device, which the kernel drops at its last close | Not built. A reader has them too, so a backup or a probe would block the start |
| Watch the count after the start | Not built. The saved writes are overwritten by then, and their checksums already report that |

**Tests.** `test_device_with_a_stalled_writer_is_not_opened` and `test_device_that_is_written_during_the_start_is_not_opened`. `test_device_is_not_opened_between_two_runs_of_its_copy` is the expected failure.
