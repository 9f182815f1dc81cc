# K1002: A pair kept one copy although a spare was `ready`

Found by model testers.

**Symptoms.** A target whose store was too small for one shard was never replaced. A spare of the old release was `ready` after `upgrade finalize`.

**Causes.** Only a target that was in no in-sync set could fail, and each failing attempt of a resync counted as progress. `status` and the metric knew only the spare's own problem, not the monitors' conditions.

**Fix.** A target that makes no progress with a shard for `spare_delay` is drained by the monitors, if its peer has every shard, and then replaced as any other. The drain ends if the spare vanishes.
`status` and the metric use the predicate of the replacement. The third part of this bug is [K560](K560-store-zeroed-in-use.md).

**Cost.** The other shards have one copy from the drain to the end of the spare's resync.

**Tests.** `test_target_that_cannot_resync_one_shard_is_replaced` and `test_old_nodes_are_refused_after_finalization`.
