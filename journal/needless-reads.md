# Reads that were repeated, serialized or never started

## Problem

The profiles of the fleet's variants and of the single disks are [flat](worst-traffic.md), so I looked for patterns that the generator does not have. It forbids sequential misaligned requests, and its
sequential reads start with the locks in place. `fio` on one disk of 512 MiB, with a host cache of 64 MiB and no target cache, showed four faults.

| | Symptom | Cause | Change |
|---|---|---|---|
| A | A sequential read of 512 MiB without locks fetched 631 to 1,042 MiB. That is every read after a boot or a migration | Several lock requests of one extent each carry data. The first grant is widened, so the other waiters ran at once, sent reads of their own, and discarded the carried data. A read that spanned several prefetches asked for their data too | A waiter waits for a grant that carries its data, and a request carries no data that earlier ones carry |
| B | Misaligned sequential 4 KiB writes stopped at 16,900 per second | Above 16,000 blocks per second a disk floods, and its writes did not count as uses. Its prefetched blocks then looked unused, which stops all prefetches of a full cache | Such a write counts as the first use of a prefetched block |
| C | Misaligned sequential 16 KiB writes at depth 32 were hardly faster than at depth 1 | Consecutive writes share a block. Each held its pin during its read, so the next started its read only afterwards | A write that must wait for a local pin loads its last block meanwhile |
| D | At depth 1, each such write over 8 KiB waited for a read | Only smaller writes had a prefetch | A stream whose length repeats prefetches the block in which each write will end |

## Results

Three pairs of runs in memory, on a machine with a load average of 60. The two versions of a pair ran at the same time on the same cores. The last column is from the unit tests, which count.

| MB/s | Changes that act | Before | After | Counts before; after |
|---|---|---|---|---|
| Reads of 1 MiB, depth 8 | A | 331, 273, 278 | 467, 416, 412 | 3,585; 1,793 blocks fetched for 1,793 |
| Their fetched MiB | A | 1,016, 1,008, 1,029 | 516, 514, 514 | |
| Reads of 128 KiB, depth 1 | A | 468, 251, 371 | 557, 306, 485 | |
| Writes at sector 7: 4 KiB, depth 32 | Mostly B | 47, 51, 46 | 119, 162, 105 | 7,373; at most 100 of 8,191 writes wait |
| 12 to 32 KiB, depth 32 | Mostly C | 98, 123, 110 | 196, 221, 176 | 1; 20 concurrent reads for 20 writes |
| 16 KiB, depth 32 | All | 79, 85, 92 | 184, 204, 183 | |
| 16 KiB, depth 1 | B, D | 51, 48, 54 | 119, 112, 132 | 63; 4 of 63 writes wait |
| 64 KiB, depth 1 | B, D | 116, 106, 125 | 234, 229, 220 | |

By themselves, in one run each of 16 KiB writes: C gave 224 against 120 MB/s at depth 32, and nothing at depth 1. D gave 149 against 120, and 92 against 62 at depth 1; with B, 218 against 130 and 162 against 58.
The round trip here is about 0.15 ms. Each of the old limits is a round trip for each write or extent, so a real network should gain more; that was not measured. Random requests gain only from A.

## Options that were not chosen

- **For A, let the waiter run, and use its carried data.** Its request can queue behind another host's, which waits for the waiter's pin: a deadlock. The chosen waiter holds no pin, and stops waiting at any recall.
- **For A, hold back further requests of an extent until the first grant.** That adds a round trip, and one contended block would delay its neighbours.
- **For C, prefetch the last block under a shared pin.** It does nothing until the host has the lock, and all queued writes of an extent arrive before that.
- **For D, prefetch whole ranges,** as for small writes. That reads as much as is written.

## Costs

No message or format changes. D fetches at most one needless block for each write when the length changes, and takes a shared lock that the write then upgrades. C may send one more lock request for each queued write.
A waiter of A can stay behind another host's request, as it would have without the widening.

## Wrong guess

D alone gained a quarter at depth 32, where I expected a doubling. Looking for the reason found B, and a test of C that counted 39 reads for 20 writes found A.
