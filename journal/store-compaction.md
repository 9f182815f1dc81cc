# Compaction

## Problem

The main job overwrites 8 GiB in a 16 GiB store at 430 MB/s on each target, so the store wraps after
17 s. From then on compaction shares the disk with the log. All timings below come from a machine
that other builds and tests were loading (load average 20 to 60 on 32 cores).

## Finding a victim's blocks

Summaries in each segment were the obvious way. They were not built. A pass instead scans the index
for about 1/128 of all segments at once, so the cost per freed block does not depend on the store's
size. Compaction segments then need no headers, a damaged header cannot strand live data, and blocks
of uncommitted records are found in the same way. The price is latency: a pass over a full 8 TiB
examines a billion blocks in each group before it copies any. That has not been measured; the margin
at that size is 256 GiB.

## Policy

A throwaway block-level simulation (1,870 usable segments of 2,048; Zipf 0.9 over disks and within
each) gave these blocks written and read by compaction per block of data, in steady state. Reads span
gaps of up to 8 dead blocks.

| victim score | 50% full | 75% full |
|---|---|---|
| greedy | 0.58, 1.43 | 2.30, 3.29 |
| dead x age / (size + live), the classic formula | 0.44, 1.02 | 1.55, 2.45 |
| dead x age / live | 0.39, 1.01 | 1.45, 2.38 |
| **dead x sqrt(age) / live** | 0.39, 1.07 | 1.45, 2.42 |
| the same, with a second cold generation | 0.37, 1.05 | 1.40, 2.37 |
| the same, with hot and cold data separated at write time | 0.32, 0.81 | 1.32, 2.18 |
| the same score on uniform writes | 0.36, 1.09 | 2.16, 3.15 |

The square root beats the plain age in the second 17 s after the store fills (0.31 against 0.36).
Separation at write time, by the age of a block's previous version, was expected to halve the cost.
It saves 13% of the disk's total work, and needs two writes for each commit, so it was not built.

The wrong guess was to think of write amplification only. **Reads are the larger cost**: a victim that
is 30% live is read almost entirely, and this disk serves reads and writes from one queue. Reading
only live blocks is worse, because each request costs more than several blocks:

| gap that a read spans | blocks/s per target, closed loop |
|---|---|
| 0 | 51,000 |
| 2 | 67,000 |
| **8** | 80,000 and 65,000 |

In total a byte of data costs about 2.5 bytes of transfer, so the main job needs 2.2 GB/s. Two stores
on this disk sustain 76,000 to 84,000 blocks/s each, against the 105,000 that the job offers.

## Pacing

The first version read up to 2 MiB at a time. In the cluster, commits took 8 ms at a fifth of the
load. The index scan was suspected, but shortening the reads was enough: a log write and its flush
each wait behind the reads of four compactors. p99 from append to durable in ms, 4 GiB stores, three
alternating runs:

| version | 21,000 blocks/s | 52,000 blocks/s | closed loop |
|---|---|---|---|
| 2 MiB reads | 11.0, 3.6, 7.0 | 61.4, 6.1, 9.7 | 32, 23, 27 |
| **384 KiB reads until half of the margin is used** | 1.7, 1.7, 3.8 | 4.9, 3.1, 3.1 | 24, 24, 26 |
| time share and read size in proportion to the missing space, shorter writes and scan slices (925d0ac) | 1.4, 8.5, 2.4 | 3.0, 6.2, 4.0 | 41, 43, 43 |

Throughput was the same for all three.
