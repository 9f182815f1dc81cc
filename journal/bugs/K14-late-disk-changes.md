# K14: A `disk delete` or shrink that had timed out took effect later

- **Found by** the reports tester, a model.
- **Symptom.** `disk delete vm` went to a host that was cut from the targets, and timed out. The operator deleted and created `vm` through another
  host. When the cut ended, the first request deleted the new disk. An interrupted shrink later cut a disk that had grown.
- **Cause.** The request waited without a bound, and nothing told the host that its caller was gone.
- **Fix.** Every request to a host carries its caller's timeout. Create, delete, resize, rename and `set` check, under the locks that order them and directly before
  their first change, that the caller is still connected and within that timeout. A change that passes holds those locks until it is committed or its host is
  fenced, so it precedes any later command. Sending the disk's id instead would not stop the late shrink.
- **Cost.** Eight bytes in each such request, so the protocol between nodes changes. An interrupted `disk delete` of many disks leaves those that it had not reached.
- **Test.** `HostNodeTest.ChangesDoNotStartAfterTheirCallerHasTimedOutOrExited`.
