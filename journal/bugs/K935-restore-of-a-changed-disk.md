# K935: Three restores are accepted although a disk has changed

- **Found by** a model tester.
- **Symptom.** The hook restored an image without a token, one whose read-only disk had been written, and the memory snapshot of a run that had
  continued.
- **Cause.** An image without `<fencevol:run>` counted as older than the hook. `--after` did not combine with `--read-only`. Every clean detach
  recorded a restore point.
- **Fix.** The hook refuses every image without a token. Only `detach --saved` records a restore point, and it does so for readers too
  ([ownership](../ownership.md)).
- **Test.** `test_image_without_a_token_is_restored_only_by_the_manual`, `test_restore_tests_a_read_only_disk`,
  `test_memory_snapshot_of_a_run_that_has_continued_is_not_restored`, `test_only_a_saved_token_permits_a_restore`.
- **Cost.** Readers share a disk's 64 restore points. An image that release 0.3.0 has saved is refused if it has a read-only disk.
- **Still open.** If the run of a memory snapshot is later saved, both images have the same token. The fault model excludes that restore.
