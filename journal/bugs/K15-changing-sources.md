# K15: `disk import` and `disk export` missed a change of their source

- **Found by** the operator tester and the reports tester, both models. The export's case was known by reasoning.
- **Symptom.** An import of a device that is written by another path, or of a mapped file, exited with 0 and an image of no instant. An export missed a change
  that was undone between its two reads.
- **Cause.** The import compared only the modification time. The export compared only two reads, by a CRC-64, which is the same for all pages that embed their own CRC-64.
- **Fix.**
  - The import reads its source a second time, a device after dropping its page cache, and compares digests. Both digests use the keyed checksum with a random key.
  - The export commits a read barrier before and after its reads, and compares the header's `grant_revision`. So that this works for shared disks, the first write after a barrier
    or a change of the policy now commits a grant there too. The second read stays, for changes without a write.
  - An import missed a change that was undone between its reads. It now compares the change time, which cannot be set back, after writing out the file's dirty pages, so that
    the next store to a mapping changes it. On tmpfs no store does, so the import fails if the file is or was open for writing; a read lease and inotify tell. For a device it
    compares the kernel's counts of written and discarded sectors, and for a loop device also the change time of its file.
  - That file was not watched for a loop device with an offset or a size limit, or for a partition of one, because its other ranges may be in use. Such an import succeeded with an image of no instant. It is now watched too.
  - A source that is written behind this kernel, as by another machine, cannot be checked. Take one that holds the torn image all
    the time, and one that changes and changes back in step with the reads: every read and every counter gives the same result. So the import now refuses
    every source whose writes it cannot detect, unless `--immutable` states that it has no writer. File systems are on an allowlist, because a list of
    network file systems would let an unknown one pass. No device but a loop device is accepted: sysfs does not show whether a virtio, SCSI or NVMe disk is attached elsewhere too.
    A loop device's file is identified by device and inode, because its path can name another file.
- **Cost.** An import of a block device or from NFS needs `--immutable`. An import reads its source twice, and fails after a `chmod` or rename of it, for an idle writer on tmpfs, or after a write to any range of a loop device's file. An export fails after any write, also one of unchanged data. A shared disk's first write after an export or a `disk set` costs one commit
  on each host. No stored format changes.
- **Tests.** `test_import_notices_a_change_without_a_new_modification_time` and `test_export_notices_a_change_that_is_undone` in `tests/cluster/test_transfer_faults.py`;
  `tests/cluster/test_undone_changes.py`.
