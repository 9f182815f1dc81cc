# K412: A `disk delete` that was interrupted during a cut later deleted a new disk

Found by an operator tester, a model. It is a remainder of [K14](K14-late-disk-changes.md).

**How it showed.** A host was cut off with `disk delete vm` in flight. The operator pressed Ctrl-C, deleted and created `vm` through another host, and saved data.
When the cut ended, the first request deleted the new disk, 3 of 3 times.

**Cause.** The host took an open connection as proof that its caller still waited. A cut hides the end of the connection.

**Fix.** Under the locks that order the change, the host sends a probe, and begins only after the caller's echo. The caller was then alive after the locks were taken, so its later
commands follow this one. That covers create, delete, resize, rename and `set`, which now takes the disk's maintenance lock. Sending the disk's id would not stop a late shrink.

**Cost.** One round trip for each change, and wire version 5. An unreachable caller keeps its disk or name locked for up to 10 s. `disk set` waits for a running shrink of its disk.

**Test.** `HostNodeTest.ChangesDoNotStartIfACutHidesTheExitOfTheirCaller`.
