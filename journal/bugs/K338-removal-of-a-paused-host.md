# K338: A running host stayed marked as removed

Found by a tester, a model.

**How it showed.** `config apply` with an outdated file ran while a host was paused. The host resumed, and the current file was applied. After a later crash and fence, `status` omitted that host.

**Cause.** A host without a lease counts as stopped, and only a new epoch cleared the mark.

**Fix.** The leader clears it when the host holds a lease again, and so does `config apply` for each host in the file.

**Cost.** A host that resumes after its removal must be stopped and removed again.

**Tests.** `MemberTest.HostThatResumesIsNoLongerRemoved` and `ReconfigurationTest.FileThatHasARemovedHostUndoesItsRemoval` fail without the fix.
