# K1602: A crash directly after an attach made the attachment stale

- **Found by** seed 925 of the simulator, on a development commit. A model tester traced it, and repeated it on real processes.
- **Symptom.** After the crash, a confirmed attachment was stale with "its host has lost its client registry". Beside four loops of plain opens,
  a kill at the reply showed it within 93 attaches in three of three runs, and at the 145th with release 0.3.0. Without the opens, 3,008 attaches passed.
- **Cause.** `attach_disks()` saved the token file and replied at once, but left the registry file to a zero-delay timer. That timer precedes the
  output unless it has already run in the same iteration. A token that lists a disk without a record is stale. The checker was right.
- **Fix.** The registry of each affected pair is saved before the token file. A record without its token is removed at the next start.
- **Cost.** One more write of the registry file, without a sync, for each pair of an attach.
- **Test.** `HostNodeTest.AttachmentResumesAfterACrashAtTheSaveOfItsToken`.
