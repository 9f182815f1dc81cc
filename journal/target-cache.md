# A block cache on the targets

## Problem

Once a store has wrapped, each byte of data costs 1.0 byte of log, 0.5 of compaction writes and 1.2 of
compaction reads (store-compaction.md), and the fleet job saturates the disk. Separating hot from cold
data at write time had saved only 13% in simulation.

## Choice

Compaction's victims are mostly log segments that are one wrap old, and the blocks that are still live
within one wrap are about 2.4 GB in the fleet job (derived from its Zipf distribution). The target
keeps exactly those: a block enters the cache when its batch is durable, leaves when its version dies
or moves, and whole segments are evicted oldest first. A scrub evicts what it verifies, so that it reads
the disk.

`fencevol-store-bench`, two 6 GiB stores at 50% fill on an otherwise idle machine, one run each. The
cache has the same proportion to the store as 4 GiB to 16 GiB.

| | Closed loop, blocks/s per target | At 105,000 blocks/s: p50, p99 to durable | Bytes read per byte |
|---|---|---|---|
| No cache | 127,000 | 1.47 ms, 4.08 ms | 1.15 |
| **1.5 GiB cache** | 167,000 | 1.07 ms, 3.15 ms | 0.37 |
| The same with one thread, and so one log, per target | 138,000 | 0.93 ms, 2.45 ms | 0.48 |

The gain depends on the ratio of the cache to the data that one wrap leaves live. On a store of
terabytes it saves almost no compaction reads, and serves only reads of recently written blocks.

One log per target commits sooner, because the disk gets half as many syncs, but one thread cannot
also encrypt and replicate the fleet's traffic. A log that both threads share is the next thing to try.

## What gained nothing

p99 to durable at 105,000 blocks/s, two 5 s phases for each run, 4 GiB stores:

| Compaction I/O | p99 in ms |
|---|---|
| **512 KiB synced writes, 384 KiB reads** | 2.7, 2.4 and 4.0, 2.4 |
| The same, unsynced | 2.8, 2.3 |
| 256 KiB unsynced writes, 256 KiB reads | 3.1, 2.6 |
| 128 KiB unsynced writes, 128 KiB reads | 2.5, 3.1 |
| 256 KiB synced writes, 192 KiB reads | 3.1, 2.7 |

The guess was that commits wait behind large compaction requests. They wait for bandwidth: smaller
requests only add requests.
