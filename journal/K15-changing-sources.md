# K15: `disk import` and `disk export` missed a change of their source

- **Found by** the operator tester and the reports tester, both models. The export's case was known by reasoning.
- **Symptom.** An import of a device that is written by another path, or of a mapped file, exited with 0 and an image of no instant. An export missed a change
  that was undone between its two reads.
- **Cause.** The import compared only the modification time. The export compared only two reads, by a CRC-64, which is the same for all pages that embed their own CRC-64.
- **Fix.**
  - The import reads its source a second time, a device after dropping its page cache, and compares digests. Both digests use the keyed checksum with a random key.
  - The export commits a read barrier before and after its reads, and compares the header's `grant_revision`. So that this works for shared disks, the first write after a barrier
    or a change of the policy now commits a grant there too. The second read stays, for changes without a write.
- **Limit.** An import still misses a change that is undone between its reads, without a new modification time. A foreign device offers nothing else to observe.
- **Cost.** An import reads its source twice. An export fails after any write, also one of unchanged data. A shared disk's first write after an export or a `disk set` costs one commit
  on each host. No stored format changes.
- **Tests.** `test_import_notices_a_change_without_a_new_modification_time` and `test_export_notices_a_change_that_is_undone` in `tests/cluster/test_transfer_faults.py`.
