# K80: A host took an unreadable header or client summary for an answer

- **Found by** the metadata tester, a model. This entry omits the mask block.

| Symptom | Cause | Fix |
|---|---|---|
| Two clients kept writing one single-writer disk; `nbdcopy` got a torn copy | After a failed read of the header, the host answered the probe, kept its old record, and never read again | The host revokes all permissions, commits, and answers. No request of that disk completes until a repeated read succeeds. A lost header makes all its clients stale |
| A flush succeeded after a loss | A lost summary was replaced by an empty one, against which no registry file is outdated | A lost summary makes every older process stale. An unavailable one makes opens and the clean stop wait |
| The disk of a running client was deleted | A failed reopen after a clean restart ended the reservation | The reservation ends only when the disk is open, or the client cannot use it any more. The reopen is repeated |
| By reading (the connectors tester, a model): `fencevol_open` returned `NOT_FOUND` for a disk with unreadable metadata | NBD has one error for both | A connection with the application option gets a private error, which the library returns as `IO` |

Delaying the probe's answer would have been simpler, but a host that leaves a probe unanswered for `fence_timeout` is fenced.

- **Cost.** Clients wait while the block is unavailable. A summary that both targets have lost also fails the suspended clients that lost nothing.
- **Tests.** `UnreadableHeader.*` in `tests/unit/disk/unreadable_header_test.cpp`; `ClientRegistryTest.LostSummaryVouchesForNoFile`;
  `StaleClientTest.DiskStaysReservedUntilItsHeaderCanBeRead`, `ApplicationIsNotToldThatAnUnreadableDiskDoesNotExist` and `StopAndStartWaitForAnUnavailableSummary`.
