# K1760: The repeated requests of a merge got its healthy host fenced

- **Found by** a model tester of the fix of [K1720](K1720-optional-merge-starved.md), which caused it.
- **Symptom.** A template was deleted while one host of its shared clone was paused, and another read it. The merging host was fenced after 2.5 s, in 2 of 2 runs.
- **Cause.** The merge keeps its map pins while it repeats its optional requests, and the reader recalled them. Between two requests the host waited for no primary, so it reported no progress.
  The tests of the earlier fixes have a long `fence_timeout`, which hid that.
- **Fix.** An optional request counts as a wait for its primary for 200 ms, which covers the interval to its repetition.
- **Cost.** The reader waits for up to 5 s, as K1720 records.
- **Test.** `test_merging_host_is_not_fenced_beside_a_paused_holder`.
