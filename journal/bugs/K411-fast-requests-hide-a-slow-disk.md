# K411: A few fast requests hid a slow disk

Found by the core tester, a model.

**Symptom.** Of each 20 reads of a primary's disk, 18 took 450 ms and 2 took 60 ms. The shard was not handed over, and `status` named nothing.

**Cause.** One fast sample restarted the observation of [K59](K59-broken-target-is-not-excluded.md), for the log's writes too.

**Fix.** `DiskSpeedTracker` sums the time by which the requests exceed the threshold, and restarts when fast ones have used that up. The sum is at most
`target_timeout`, so after one long stall five fast requests restart it.

**Cost.** A disk whose log writes are slow only on average is now excluded too.

**Test.** `DiskSpeedTracker.AFewFastRequestsDoNotHideASlowDisk` fails without the fix.
