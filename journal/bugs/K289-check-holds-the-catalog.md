# K289: A `check` that waited for a dead host blocked renames

- **Found by** the third hosts tester, a model. It is a regression from the fix of K56.
- **Symptom.** A host crashed with a disk's header lock, and `check` ran. The rename of an unrelated disk took 14 s instead of 0.5 s.
- **Cause.** The check held the catalog's scan lock and a page while it waited passively for the header. The rename waited for the checking host, so nobody awaited the dead one.
- **Fix.** The check lists the catalog, reads every header with no lock of the catalog, and compares those results in a second pass. A first version read the headers
  again in that pass, so a host that fell silent in between still caused the wait.
- **The catalog's own pages.** Any scan also waited passively for those, with its scan lock. A host keeps a page for up to 40 ms after a change. If it fell silent
  then, a `disk list` delayed renames for 13.4 s. A passive scan now releases its lock after 500 ms, reads on without it, and is then repeated with four times that timeout.
- **Rejected.** An ordinary wait would get a paused host fenced, which is K56. Two equal passes without the lock might never occur while disks are created.
- **Cost.** A check reads the catalog twice, and skips the headers of disks that are created meanwhile. A listing whose scan takes more than 500 ms scans at least twice.
- **Tests.** `tests/cluster/test_passive_waits.py` and `UnreachableHost.AScanThatWaitsForItsPageBlocksNoRenameAndIsRepeated`.
  The second replaces the expected failure, whose rename also waited for a header that the paused host had kept.
