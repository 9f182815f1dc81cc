# Contention on the volume's metadata

**Problem.** `fencevol-bench metadata` lets 64 hosts do the same thing at once. Its first run created
283 disks per second, at 213 ms each, and deleted 525. On a 95% full volume the longest first write
took 367 ms.

Unless noted otherwise, each figure is one run on a machine with a load average of 20 to 65, so only
large factors and the callback counts mean much. `docs/performance-contention.md` has the figures of
an idle machine.

## Creating and deleting disks

| variant | create/s | delete/s | callbacks per create / delete |
|---|---|---|---|
| One creation lock, one catalog root | 114 | 177 | 2.65 / 3.12 |
| A lock on the names' buckets, one root | 311 | 406 | 2.64 / 3.07 |
| **The same with 67 slot pools (chosen)** | 1,594 | 1,070 | 2.10 / 1.98 |

Deletion does not take the creation lock, so the difference between the first two rows of its column
is noise, and the gain of the bucket lock alone is not established. It is needed for the pools to
help creation at all.

- The creation lock was held across five round trips and a commit. It is now an advisory *range* over
  the buckets, so a list of 2,400 names still takes one request.
- Each creation and deletion then moved the root's lock, for a commit each. A freed slot returns to
  the pool that it came from. Returning it to the deleting host's pool would need no shared block, but
  the slots, and their metadata blocks, would never be reused if one host creates and another deletes.
- The remaining callbacks are for the catalog page, which a name's hash selects.

## Searching for free extents on a 95% full volume

| variant | callbacks per GiB of the fill | callbacks per first write | first writes/s | longest |
|---|---|---|---|---|
| Read the bitmap shared, then upgrade; search group by group | 60 | 1.33 | 5,958 | 522 ms |
| Try the current group exclusively at once | 65 | 1.52 | 7,566 | 222 ms |
| **Also search in doubling windows, and choose at random (chosen)** | 21 | 0.94 | 5,988 | 214 ms |

The gain is small and within the spread: the first variant once had 13 and 0.69 callbacks, and the
last 51 and 1.35. How the fill happens to leave the free space matters more than the search. The
windows remain because they bound a search of a shard's 256 groups by about a dozen round trips, not
256. The free 5% of this 1 TiB volume amounts to under 7 groups, so 64 hosts must share bitmaps.

## Hold time

On the idle machine, 95% full:

| `host.max_hold_time` | first writes/s | discards/s | fill, GiB/s | delete of a filler disk |
|---|---|---|---|---|
| 1 ms | 12,579 | 5,522 | 244 | 2.9 s |
| **0 (chosen)** | 15,053 | 8,859 | 247 | 3.0 s |

The guess was that a hold helps here most. But a host's next use of a bitmap follows a commit, which
is longer than the idle time that ends a hold, and the batches (256 extents per reservation, 64 per
free) already do the work of a tenure in one transaction. The hold only delayed each hand-off.

## First writes

A first write ran through about ten coroutines, although it normally waits for nothing. On the idle
machine, in the fleet at 60,000 ops/s, the median against that of other writes:

| path | two runs |
|---|---|
| Coroutines | 1.16, 1.17 |
| **Synchronous if nothing must be awaited (chosen)** | 1.11, 1.10 |

The second pair also had offloaded sends (hot-blocks.md), which a cached write does not use. With its
flush, a first write costs 1.26 to 1.28 times an overwrite, because of the journal's commit.

## Not built

A discard could put its extent into the host's own reservation batch, and touch no bitmap. But the
online check and the proof of `ENOSPC` both rely on every free changing a bitmap block
(extent-allocation.md).
