# K1270: Deleted snapshots keep their layers while a target is out of sync (open)

- **Symptom.** After 31 deletions in a degraded pair, a disk can have no snapshot, and a full store stays full.
- **Cause.** The fix of K905: a merge [gives up no copy](../giving-up-copies.md) that a store which `force` could select still needs.
- **Why it is open.** These options were compared by reading; none was built.

| Option | Verdict |
|---|---|
| Merge once the chain is full | It brings K905 back in exactly the long outages after which `force` is likeliest |
| Copy upward, unlink the parent, and free it after the resync | A store with the new catalog and the old data reads zeros for data that was saved long before |
| A higher limit of layers | It only delays the refusal, and release 0.3.0 does not read longer chains |

- **Test.** `test_degraded_pair_rotates_snapshots`, an expected failure. The random operator still excuses this refusal.
