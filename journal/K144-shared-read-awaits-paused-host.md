# K144: After an export of a shared disk, a read got a briefly paused host fenced

Found by the final tester, a model, in the fix of K126. Commit 3321fdc did not have it. Open; no fix was built.

**How it showed.** A host paused for 4 s after its first write since an export. A client of another host read 200 holes, and the paused host was fenced.

**Cause.** A client whose read set overflows reads the disk's header, whose exclusive lock the shared writer's host still caches. It is of the kind of K56.

**The fix to try.** Schedule the release of that lock after `record_shared_writer`, as for catalog pages. K126's fix stays, because that bug
failed a VM with no fault at all. The trim that completes an extent (K70) awaits a paused host in the same way, as a large trim always did.
