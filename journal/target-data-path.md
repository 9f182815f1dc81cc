# The data path of a target

## Problem and roofline

The fleet in memory at 150,000 ops/s should save a write within 1.5 ms at p99. A skeleton without locks, index or compaction takes 0.65 to 0.70 ms at p50, and
1.16, 1.75 and 1.22 at p99, on 5.7 + 2.7 cores (steal 0.04, 0.30 and 0.06). All figures here are from a virtual machine with 32 AMD EPYC cores, with [placed threads](thread-placement.md).

The six data threads were 71% busy, at about 28 us for an operation:

| Send | TLS | Receive | Append, with copies | Waking a worker | Messages | Commit | `malloc` | Compaction, checkpoints |
|---|---|---|---|---|---|---|---|---|
| 8.7 | 7.0 | 2.4 | 2.1 | 1.8 | 1.4 | 1.2 | 1.1 | 1.2 |

A send to a host takes 24 us, about half of it to wake the host's processor, and is the longest single step of half of the median records. The slowest 1% have the same mix of work as the others, in
longer turns. I expected background work or large records there, and found neither: 99% of the records have at most 8 blocks. The tail follows the threads' utilization and the steal time.

## Variants

They rotated every second within a run; each cell is the median of 4 or 6 seconds. The p99 of equal variants differs by about 0.3 ms. "Inside" is from the append to the commit notice.

| Run A, steal 0.12 | Saved write p50 / p99, ms | Inside, p50, us | Target cores |
|---|---|---|---|
| Unchanged | 1.16 / 2.99 | 605 | 6.7 |
| **tmpfs writes without a worker** | 0.97 / 2.52 | 410 | 6.0 |
| `poll_time` 0 | 1.34 / 3.25 | 779 | 5.9 |
| Polling without `sched_yield` | 1.18 / 4.65 | 626 | 6.7 |
| No offloaded sends | 1.14 / 2.83 | 581 | 6.7 |
| At least 200 us between log writes | 1.11 / 3.06 | 586 | 6.6 |
| P: disk and replication completions first (de3a3afb) | 1.09 / 3.13 | 520 | 6.7 |
| P, and three log writes in flight (04355b53) | 1.08 / 3.22 | 501 | 6.7 |
| P, and a primary's write waits up to 200 us for a backup record | 1.06 / 3.19 | 457 | 6.6 |
| P, and sends before the disk submission | 1.13 / 3.13 | 558 | 6.7 |

- **Inline I/O** (f417441e) gains only on tmpfs, where io_uring passes each request to a worker. It is no gain for a store on a disk, and the figures in memory include it.
  `O_NONBLOCK` selects it, so there is no second I/O path. A limit of 64 KiB instead of 256 gave 1.14 / 3.27 against 1.08 / 2.85.
- **P** shortened the median by 2 to 6% in three runs, and the p99 by nothing reliable. It reorders every loop's completions, so it was reverted.
- **`dirty_timeout` of 100 ms** raised the records from 26,000 to 35,000 per second. With 5 s the p50 / p99 was 0.90 / 2.41 against 0.90 / 2.21, and hosts used 8.1 cores against 8.5 (one run each).
  Merging the background writes could gain no more, and was not built.
- Background work in idle time (984f3a70), the cache copy during the write (56c1d8b2), parity with ISA-L (87856ef7), the index's page table (a915f46b) and reused lists (cf9f7f1b) have no recorded figures of their own.
  The [cipher for AVX2](cipher.md) was timed only by itself.

## More threads

| Data threads for each target | Busy | p50 / p99, ms | Target cores | At 300,000 ops/s for 6 s: p50; p99 of non-busy disks |
|---|---|---|---|---|
| **3** | 71% | 0.90 / 2.56 | 6.0 | 6.5; 17 |
| 4 | 55% | 0.81 / 2.26 | 7.9 | 2.7; 14 |
| 5 (steal 0.66) | 53% | 0.92 / 3.38 | 9.8 | |

One run each; in the first two, each host had a fixed CPU for half of the time. At 300,000 ops/s the busy disks had a backlog of seconds in both. A fourth thread costs two cores, and a fourth log: a quarter more
log writes. The default stays 3, because a disk limits most targets.

## On the disk

At 75,000 ops/s, with stores of 6 GiB, steal 0.13 and a generator lag of 1.2 to 1.9 ms, so only large differences count:

| Variant | p50 / p99, ms | Log write, us | Blocks in a write |
|---|---|---|---|
| Unchanged | 2.59 / 16 | 606 | 14.4 |
| At least 200; 500 us between log writes | 2.22 / 14; 2.80 / 12 | 543; 578 | 13.4; 15.6 |
| P | 2.47 / 26 | 579 | 13.9 |
| P, and three writes in flight | 3.69 / 23 | 987 | 8.4 |
| P, and the primary's write waits | 3.35 / 16 | 783 | 17.6 |

Writes in flight slow each other on this disk, and so does waiting for [a common log](shared-log.md). An operation wrote 9.7 KB: 5.7 of data, 1.7 for the header, end marker and parity of each
batch, 2.0 for compaction and 0.2 for checkpoints. The goal of 7.7 is missed even without the batches' overhead, so it needs less compaction as well as another log format.

## A scan for each metadata block

At full size, the prefill of three workloads stalled for up to 7 s, and the monitors excluded target-0 for a slow disk. I suspected the inline I/O. A profile showed a third of one data
thread in `Primary::has_space_for`, which scanned all uncommitted records for each new mirror of a metadata block. It now first compares an upper bound with the obtainable space (903916dd).
Together with a change to the monitors' rule, the prefill of `fleet-boot` took 10 s instead of 15, and none of the three had an exclusion (one run each).

## What remains

The p99 is 2.3 ms, or 1.9 times the floor. Sends and TLS are over half of a data thread's time. Untried: one connection for both directions of replication, a
thread that only sends, and AES-GCM with VAES on AVX2, which Debian 12's libraries lack.
