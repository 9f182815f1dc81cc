# K56: `disk list` during a host's pause got it fenced

Found by an earlier tester, a model.

**Symptom.** A host paused for 2 s, `disk list` ran, and all 38 clients of that host failed.

**Cause.** The host had created the disks, and kept the exclusive locks of their catalog pages without a limit. The
listing waited for them, and a host that is awaited is fenced after `fence_timeout`.

**Fix.** A host releases a catalog page 20 to 40 ms after its last exclusive use, as it does a bitmap. Opens of
unrelated disks no longer wait for it either.

The same holds for shared locks of pages, for slot pools, freed headers and the superblock, which `disk create` or a new host needs.

`disk info` and `check` read headers and map blocks that a host has good reason to keep. Their lock requests are *passive*: the holder is
called back, but the primary does not report it as awaited. Another host's request for the block counts as before, and a host promotes
its own passive request once an ordinary pin waits behind it. Reading without a lock was rejected, because it misses the mappings that
only a journal holds.

**Not changed.** A trim that frees an extent of a shared disk needs the map block's exclusive lock, as a first write does. It is a client's
I/O that waits for that host, which is what `fence_timeout` is for.

**Attempt.** The trim's request for that lock was made passive. A silent host was then fenced after 15.0 s instead of 1.5 s, and the trim waited as long. With a second client of the
trimming host that read the same disk meanwhile, it was still fenced after 1.6 s. A paused host and a dead one look the same, so the trim can only wait longer for both, or leave the extent
mapped, which would make [K70](K70-enospc-with-free-space.md) the rule on shared disks. It was not kept.

**Cost.** One write in place for each change of the catalog, and a fetch of the page at each open after 20 ms without one. After a host's crash,
an inspection waits for up to `idle_fence_timeout`, and a `check` meanwhile keeps one catalog page from being changed. One new message. A lost
catalog page is rebuilt from the headers, and no longer from a cache.

**Tests.** `UnreachableHost.AListingDoesNotWaitForTheCreatorOfADisk`, `ACreationDoesNotWaitForItsPageOrItsFreeSlot`,
`OnlyARequestBehindAnInspectionMakesItAwaited` and test_paused_host.py fail without the fixes.

## The trim, later

A trim needs the map block only to free an extent, and zeroing frees the store's space without it. Its request is now *optional*: it gets nobody fenced, and the master refuses it once a recall has been
unanswered for 1 s. The trim then zeroes its range under the shared lock. The recall stays pending, so further trims are refused at once. A refusal is a grant that adds nothing, so it changes no state that a model covers.

The earlier attempt had failed because a reader behind the trim counted as waiting for the holder. A reader now waits for another reader only behind a request that is not optional.

**Cost.** The first trim waits 1 s, and its extents stay mapped until they are trimmed again, which is one more case of K70. Freeing them in the background was not built: it would be a modification that no snapshot, move or close drains.
A trim of blocks that the silent host has cached still gets it fenced.

**Tests.** `test_trim_does_not_get_a_paused_reader_of_another_extent_fenced`; `TrimsDoNotGetAPausedReaderOfAnotherExtentFenced` and `ATrimOfBlocksThatAPausedHostHasCachedWaitsForItsFence` of `HostFailure`.
