# K1360: A damaged store on a block device was never replaced

Found by a model developer, in the code of the fix of [K925](K925-incomplete-copy.md), which no release has.

**Symptom.** From its third attempt on, a target whose recovery failed said that another program had written its device. It then neither replaced the store, nor opened it for `force`.

**Cause.** Each recovery rewrites the checkpoint roots before it reads the log. The count of written sectors was compared with that after the first attempt, so these writes counted as a copy.

**Fix.** The count is forgotten before a recovery's first write, and read again after its failure. It costs nothing.

**Test.** `test_writes_of_a_failed_recovery_do_not_count_as_a_copy`.
