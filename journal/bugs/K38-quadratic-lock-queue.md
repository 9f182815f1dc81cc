# K38: Deep queues on one hot block caused endless failovers

Found by the cache tester, a model.

**How it showed.** With 64,000 reads of one block in flight the primary's thread ran for seconds and was excluded, and
then its peer.

**Cause.** `LockMaster::record_contention` scanned the extent's whole queue for each shared request. `for_each_blocker`
visited every pair of a callback and a waiter, every 50 ms.

**Fix.** The queue keeps the union of its shared requests, and the blockers are computed from one mask per waiting host. No cost.

**Test.** `LockMasterTest.ServesAMillionQueuedReadsOfOneBlock`, which had not ended after 90 s before the fix.
