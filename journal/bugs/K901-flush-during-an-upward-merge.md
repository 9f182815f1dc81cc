# K901: A flushed write was lost during the deletion of a cloned snapshot

- **Found by** a model tester.
- **Symptom.** A snapshot that had had a clone was deleted on the disk's host. A client wrote and flushed, the host crashed, and the block had the snapshot's content.
- **Cause.** The merge mapped extents in the head, and kept that journal position in its own `DiskWriteState`. The client's write found the extent mapped, so its flush committed only the data.
- **Fix.** The journal keeps the position of each uncommitted change with its block. Each modification takes over the position of its map and mask blocks; see [the design](../request-dependencies.md).
- **Cost.** A flush also commits the journal if another task has just changed the same map block. A saved write that maps nothing still takes one commit.
- **Test.** `UpwardMerge` in `tests/unit/disk/request_dependency_test.cpp`.
