# K1001: A used or too small spare locked the intact target out

Found by a model tester.

**Symptom.** The spare was assigned, and then exited with `it holds unknown data`, or never fitted the data. With `min_copies = 2`, writes waited although the replaced target was back.

**Cause.** An offer read one MiB and compared capacities. The format read everything, and allocated the file.

**Fix.** The spare runs the format's own checks before it is `ready`, and again before its claim. A spare that is smaller than the survivor is used only while the data would fill at most 90% of it.

**Cost.** A spare's file takes its space from the start, and its device is read once at each start.

**Tests.** `test_spare_with_data_after_its_first_mebibyte_is_unusable` and `test_smaller_spare_is_ready_only_while_the_data_fits`.
