# K621: One failed open of the staged metadata left a joiner without any

Found by a tester (a model), on the real programs.

**How it showed.** Both targets lost power while `metadata.staged` was the joiner's only metadata. At its start, `open` of that file failed with `EIO` for 2 s. After `force`, 0 of 2,400 disks were left.

**Cause.** The fix of K561 repeated a failed read, but not a failed open.

**Fix.** `read_staging_file` repeats every failed open, unless the file does not exist.

**Cost.** A lasting error keeps an empty metadata shard waiting. Only the target's log says why.

**Test.** `test_failed_open_of_the_staging_file_is_repeated` fails without the fix. It shows the wait and its end, not the loss.
