# K56: `disk list` during a host's pause got it fenced

Found by an earlier tester, a model.

**Symptom.** A host paused for 2 s, `disk list` ran, and all 38 clients of that host failed.

**Cause.** The host had created the disks, and kept the exclusive locks of their catalog pages without a limit. The
listing waited for them, and a host that is awaited is fenced after `fence_timeout`.

**Fix.** A host releases a catalog page 20 to 40 ms after its last exclusive use, as it does a bitmap. Opens of
unrelated disks no longer wait for it either.

**Still open.** `disk info` of a disk that the paused host has opened or extended, and `check`, read headers and map
blocks that it holds, and still get it fenced. So does a `disk create` in a page that it has read. A lock request that
makes nobody awaited was considered and not built: the host's other requests queue behind it and would need to promote
it, and `check` would take `idle_fence_timeout` after each crash.

**Cost.** One write in place for each change of the catalog, and a fetch of the page at its next use.

**Tests.** `UnreachableHost.AListingDoesNotWaitForTheCreatorOfADisk` fails without the fix. The tester's script passes.
