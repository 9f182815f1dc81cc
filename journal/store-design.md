# A log-structured store against a write-ahead log with in-place updates

## Problem

In the main job, two targets on one disk each make 105,000 scattered 4 KiB blocks per second durable.
The disk is the bottleneck. All timings below come from `fencevol-store-bench` on a machine that other
builds and tests were loading (load average 20 to 50 on 32 cores), so compare them within a table only.

## The two designs

The alternative is `--in-place` (tests/store_benchmark/in_place_engine.cpp). It only generates the I/O,
and has every advantage: no index, no checksums, no recovery, and one sorted write for all versions of
a block in 256 MiB of log. Two 4 GiB stores, half full, closed loop, three alternating runs; each
figure is from the second phase of a run, when compaction or write-back is in progress:

| design | blocks/s per target | p99 (ms) | longest (ms) |
|---|---|---|---|
| **log-structured** | 50,000, 67,000, 56,000 | 126, 59, 76 | 334, 146, 100 |
| write-ahead log and in-place updates | 44,000, 41,000, 39,000 | 105, 408, 62 | 851, 2,308, 509 |

The log wins, but by 1.4 times, not by the 3 to 8 times that the disk's sequential and random rates
suggested. That estimate left out compaction (store-compaction.md). Before the store wraps, the log
reaches 195,000 to 288,000 blocks/s. At 75% full the simulated cost of compaction doubles, and updates
in place may be faster; that has not been measured. The log also gives atomic records, a tail that can
be truncated, and thin allocation without another structure.

## Huge pages

The first version could barely sustain the job even without compaction. fio showed why: the disk wrote
1.1 to 1.5 GB/s from ordinary buffers and 2.4 to 2.8 GB/s from huge pages, and read 0.6 to 0.9 against
1.6 to 1.8 GB/s. Presumably the virtio device pays for each descriptor. Three alternating runs without
compaction:

| buffers | blocks/s per target, closed loop | p50 at 105,000 blocks/s (us) |
|---|---|---|
| 4 KiB pages | 103,000, 128,000, 125,000 | 1,653, 1,324, 1,324 |
| **huge pages** | 218,000, 288,000, 239,000 | 931, 751, 630 |

Allocating a huge page for each waiting batch was a mistake: two of those runs stalled for 600 ms. Each
group now has two such buffers, touched at the start, and a batch that waited in ordinary memory is
copied.

## Format

| space of a new store | `cluster up`, two 16 GiB stores | p50 at 105,000 blocks/s (us) |
|---|---|---|
| filled with zeros by `format` | 68 s | 2,715, 802, 860 |
| only allocated | 1.5 s | 6,389, 2,217, 1,243 |

Chosen: allocate only, reuse written segments first, and fill the others in the background. `SEEK_HOLE`
finds them, so there is no stored watermark, and a block device is never filled. The effect of the
background writes on latency has not been measured separately.

## Finding the end of the log

One write is in flight for each group, so any batch proves that its predecessor was durable. That is
the whole distinction between a torn tail and corruption. Recovery finds log segments by reading the
start of every segment instead of following pointers, because a damaged batch must not hide the later
ones that prove the damage. Each start checkpoints and skips sequence numbers, so nothing needs to be
erased after a torn write.
