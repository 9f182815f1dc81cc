# K1311: `attach --after` accepts a disk that `--zero-lost` has changed

Found by a model tester. A VM was saved, a map block was lost, and its range was zeroed. The restore succeeded, and a saved block read as zeros.

**Cause.** The zeroing is no client's write, so it left the header's restore point.

**Fix.** Before any zeroing, the repair commits an empty restore point for each selected name that has lost data. Running clients continue.

**Test.** `test_zeroing_of_lost_data_refuses_the_restore_of_a_saved_vm`.

**Cost.** One commit for each such name. Its VM must boot instead of being restored.
