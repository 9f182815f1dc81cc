# K1671: The test of journals in a small store needed a fast drive

`test_journals_do_not_overfill_a_small_store` failed once on a busy machine, and its output was lost. It began halfway through the run and was the fourth-last result.
A model reproduced two ways to fail there. Both are errors of the test, and nothing proves which one it was.

| Cause | Evidence |
|---|---|
| It needed about 62,000 synced log writes in series within the limit of 600 s: 40,000 to map the extents, because a write-zeroes with `NO_HOLE` holds its map block until it commits, and 22,000 for the trims, which write 1 GB through the last 2 MB of a store | 70 to 85 s at 1 ms for each write. 597 s with a delay of 10 ms on both stores |
| It killed target-1 without checking that target-0 was in sync | After random delays, target-0 was excluded as slow, and the wait for the exclusion of the last copy timed out |

**Wrong guess.** A resync into the full store that never ends, as in K570. The final resync ended in every run that reached it, also after 102 exclusions and 27 failovers from random pauses and disk delays.
K570 needs more metadata than the store's spare blocks, and this test stays near its reserve.

**Fix.** The test maps its extents with cached writes, keeps its stores in memory, and waits for redundancy before the kill. The hosts, the store size, the trims and the timeouts are unchanged.

| Variant | Time |
|---|---|
| Cached writes, a shard for each disk, on a drive | 17 s; 204 s with the delay of 10 ms |
| Refused writes that map extents, and large trims | Over 200 s without a delay |
| Cached writes, in memory | 17 to 32 s at a load of 40 on 8 cores; 20 of 20 runs passed |

**Strictness.** With the limit of the rings removed from `Journal::open()`, the stores hold 18.2 MiB instead of 16.1, and the new test times out in the final resync.
It no longer runs compaction against a drive's latency.
