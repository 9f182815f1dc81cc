# K405: An abandoned stop made a flushed VM stale during its reconnect

- **Found by** the clients tester, a model.
- **Symptom.** With `min_copies = 2` and one target down, a host was restarted twice. A VM that had flushed was stale afterwards, although no other host had opened its disk.
- **Cause.** The host's own reopen, or QEMU's reconnect, had changed the client's record from suspended to open, and waited for its commit. An abandoned stop skipped a handle whose open had not ended.
- **Fix.** Such a handle has had no request, so it counts as flushed. That does not hold for a client's first open, whose admission a reconnect would skip.
  The record keeps the open history with which the client last resumed, so that an earlier open of another host does not make it stale either.
- **Cost.** None.
- **Tests.** `AbandonedStopTest.ClientWhoseReconnectCannotCommitContinues` and `AbandonedStopTest.ForeignOpenAfterAnUncommittedReconnectMakesTheClientStale`.
