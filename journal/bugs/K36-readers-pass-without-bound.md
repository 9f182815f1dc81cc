# K36: A first write to a busy shared disk never returned

Found by the cache tester and the history tester, both models.

**How it showed.** While other hosts kept requests running on one map block, a write into a hole got no reply.

**Cause.** Shared requests pass a waiter while any callback is 20 ms old. A host that passed was called back, needed
over 20 ms too, and so let the next one pass.

**Fix.** Only a waiter's first callbacks let others pass. The passing therefore ends when the original holders have answered.

**Cost.** If a host dies in the moment after it has passed, shared requests for that block wait for its fence.

**Test.** `LockMasterTest.SlowReadersDoNotLetEachOtherPassAWaiter`.
