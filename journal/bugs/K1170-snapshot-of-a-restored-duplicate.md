# K1170: A snapshot's export comes from a restored duplicate, or waits for other pairs

Found by a model tester. After `force`, `vm@daily` had the duplicate's old data. While another pair was in its cold start, it did not open.

**Cause.** The search for a disk of that name accepted a snapshot, from the pairs with incomplete filters, and waited for all of them.

**Fix.** That search ignores snapshots. If it still waits after 1 s, a snapshot in the pair of its disk is accepted, because no new disk can have that name.

**Tests.** `test_snapshot_opens_while_another_pair_waits_in_its_cold_start`.

**Cost.** While the pair of a disk that release 0.3.0 let hide a snapshot is down, that name opens the snapshot.
