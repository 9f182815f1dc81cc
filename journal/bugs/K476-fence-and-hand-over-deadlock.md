# K476: A crashed host and a lost store stopped all writes with min_copies = 2

- **Found by** the core tester, a model.
- **Symptom.** A host was killed, and 3 s later the store of an in-sync target was deleted. After 60 s no write was saved, and the restarted host was still `fencing`.
- **Cause.** A cycle. The hand-over waited for the host's fence, the fence for two copies, the second copy for the target's exit, and the exit for the hand-over.
- **Fix.** The monitors grant a leaving primary's hand-over regardless of the hosts if its shard lacks `min_copies`. The wait only avoided a pause: the new primary still waits for the reclaims, as after a failover.
- **Cost.** Reads then wait too, until the target is back with a new store and the fence has ended.
- **Other hand-overs**, checked by reading. A stopping primary tries once and then exits. A fail-back delays the next shard's resync only for a bounded time.
  A drain, or a hand-over for quota or slow reads, adds no copy that a fence could need, and the shard serves between the attempts.
- **Tests.** `PolicyTest.HandOverOfALostStoreDoesNotWaitForAFenceThatNeedsIt`, and `test_lost_store_is_replaced_while_a_crashed_host_needs_two_copies_for_its_fence` in `tests/cluster/test_store_loss.py`.
