# K274: The simulated operator did not force during a cold start that waited for an absent store

Found by the simulator (seed 2013674 at commit 9773573).

**How it showed.** The only in-sync target of three shards lost its disk, and all nodes then lost power. No shard served, and the seed failed for liveness.

**Cause.** The test was wrong. That loss needs `force`, and since [K141](K141-former-machine-ends-cold-start.md) the cold start lasts until then. The simulated
operator recognized that state only by `its disk is stale`, but `status` says `no usable store` of a target without a store.

**Fix.** It accepts both reasons. The override still fails the seed if it lowers a committed floor.

**Test.** That seed.
