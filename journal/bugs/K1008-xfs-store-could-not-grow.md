# K1008: On XFS, a store could not grow or open although the space was free

- **Found by** a model tester.
- **Symptom.** With 166 MiB free, a growth by 30 MiB failed with `ENOSPC`, and so did the open of a sparse copy.
- **Cause.** `fallocate` named the whole file, and XFS needs free space also for the ranges that are allocated.
- **Fix.** It names only the holes and the added range.
- **Cost.** One call for each hole.
- **Test.** `test_store_opens_and_grows_if_only_the_missing_space_is_free`.
