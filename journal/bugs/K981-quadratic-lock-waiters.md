# K981: A host with 8,000 attachments was fenced again and again after a restart

- **Found by** the stress tester, a model.
- **Symptom.** The resumption of 16,384 attachments blocked the loop for about 10 s. While disks were created, the host was fenced, rejoined, and resumed again.
- **Cause.** All resumptions started in one turn, and waited for a few extents. After each waiter that ran, `LockClient` visited all blocked ones again, and compared each with every request.
- **Fix.** One pass runs all ready waiters, and the union of the requests decides whether a block is requested. Each resumption is a step of the [work scheduler](../bounded-turns.md).
  A limit on concurrent resumptions was rejected, because those that wait for a silent host would block the others.
  Repeated releases of one lock, by thousands of readers of one header, no longer visit the waiters. The tester's script then passed, with 6.5 s of processor time for the whole restart.
- **Cost.** 64 bytes for each extent that is in use.
- **Test.** `ManyWaitersTest.AGrantVisitsEachBlockedWaiterAFewTimes`.
