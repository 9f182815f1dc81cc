# K144: After an export of a shared disk, a read got a briefly paused host fenced

Found by the final tester, a model, in the fix of K126. Commit 3321fdc did not have it.

**How it showed.** A host paused for 4 s after its first write since an export. A client of another host read 200 holes, and the paused host was fenced.

**Cause.** A client whose read set overflows reads the disk's header, whose exclusive lock the shared writer's host still caches. It is of the kind of K56.

**Fix.** The host releases that lock 20 ms after `record_shared_writer`, as it does for catalog pages. No cost.

The trim that completes an extent (K70) still awaits a paused host, as a large trim always did.

**Test.** `test_reads_after_an_export_do_not_wait_for_a_paused_shared_writer`.
