# K1130: With `min_copies = 2`, a store that lacked a shard counted as a second copy

Suspected by a model tester, from reading.

**Symptom.** Writes resumed shard by shard during a spare's resync. If the survivor was then lost, the spare had the new writes of some shards, and the replaced target the older data of all. `force` takes one of them, so either choice lost saved writes.
A target with a new drive has the same state.

**Cause.** `View::has_min_copies` looked at one shard.

**Fix.** No shard acknowledges a write until every shard has two in-sync targets.

**Cost.** After an outage, all shards resume with the last one. A disk spans the data shards, so its guest has waited that long before.

**Test.** `test_store_that_lacks_a_shard_is_no_second_copy`.
