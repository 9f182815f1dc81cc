# K1690: A clone waited for the host that had merged its template

- **Found by** a model's reading of the code, during the fix of K1620.
- **Symptom.** Host 0 deleted a template, and was then paused. Requests to the clone on host 1 waited until host 0 was fenced, although it had never opened the clone.
- **Cause.** A merge released the locks of the extents that it had freed or moved, but not of the child's extents into which it had copied.
- **Fix.** Each batch releases the locks of every extent that it has copied.
- **Wrong guess.** The first test passed without the fix. Its template had 4 MiB, whose copy left nothing in the cache; one of 64 KiB shows the bug.
- **Cost.** If the merging host has the disk open, it drops its cached blocks of those extents.
- **Test.** `test_clone_does_not_wait_for_the_host_that_has_merged_its_template`.
