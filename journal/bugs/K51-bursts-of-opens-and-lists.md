# K51: Bursts of opens or export lists stalled a host

- **Found by** the stress tester, a model.
- **Symptom.** 2,048 opens of one disk stalled other clients for 7 to 11 s. 4,000 concurrent lists took up to 827 MiB. A list failed during others' writes.
- **Cause.** Each open polled every connection of the disk. Each list ran its own scan of the catalog, and failed instead of waiting for its output to drain.
- **Fix.** The probes of one batch of events share a scan of the connections. Lists share one scan of the catalog at a time, and are sent in parts of 4 KiB.
- **Unread replies.** One process could take all 16 MiB of the host's request buffers, so that the reads of the others were split into parts of 16 KiB. Up to 16 MiB of other
  processes' buffers no longer count against a process. That costs up to 16 MiB more for each host. The test is `LimitsTest.UnreadRepliesOfOneProcessDoNotSplitTheReadsOfAnother`.
  Two such processes then took all 32 MiB. A process may now use at most half of what the others leave, so each further one halves the rest. The same test covers three.
- **Not fixed.** Four or more such processes still leave other clients only small buffers. The scans of `check` are now [steps of a scheduler](../bounded-turns.md): beside a check of 100 thin disks of 1 TiB, the host used at most 34 ms of processor time during a neighbor's read.
- **Cost.** An open takes one more turn of the event loop. A client that reads its list slowly keeps that scan's result in memory, until the handshake's timeout.
- **Tests.** `OpenBurst.AsksNoConnectionOnceForEachOpen`; `HandshakeTest.ListsMoreExportsThanAConnectionHasMemoryFor` and `ConcurrentListsShareAScan`.
