# Where a saved write's time goes, on a drive

The main job, 150,000 ops/s from 64 hosts, on one idle virtual machine with 32 AMD EPYC cores and one virtual drive. That drive has one queue and a write-back
cache without FUA, so a durable write is a write and a flush. After about 20 GB of new data it throttles every write. The job therefore ran in three forms. A throwaway
patch (f674ffdc) records each hop, and its script joins the hops of every saved write of 2 s. Each column is one run.

## Before: 3d3a6f90

| | Drive, stores of 16 GiB: throttled | Drive, stores of 6 GiB, working set of 3 GiB | In memory, the same sizes |
|---|--:|--:|--:|
| Saved write p50; p99, ms | 56; 762 | 1.61; 3.79 | 0.55; 3.10 |
| The limit, p50; p99 | A growing backlog | 0.85; 1.5 to 2.1 | 0.25; 0.5 |
| Steal, cores | 2.0 | 0.39 | 1.8 |
| Written, MB/s; KB for each operation | 900; 7.3 | 1,350; 9.0 | |

**The limit.** Two plain copies are 860 MB/s, and a saved write needs one durable write on each target. `fencevol-bench disk --size 6G --rates 860` gave that a p50 of 0.33 ms and
a p99 of 1.60 with 2 logs, and 0.53 and 1.04 with 8, three minutes later. The messages add about 0.5 ms at both percentiles: that is the rest of the median path in memory, and the p99 of NBD
alone, with flushes that are answered at once, in earlier runs. Those runs are also the limit in memory. The throttled drive takes 400 to 900 MB/s, so no design keeps up with it. A run of 40 s after a
warm-up of 40 s had a p99 of 25 s.

The job has no end, so its phases are those of one request. Each cell is the mean in us of the middle fifth, and of the slowest 1%.

| Phase | Throttled | Drive | In memory |
|---|--:|--:|--:|
| The generator's lag | 5; 6 | 0; 31 | 0; 824 |
| The write's round trip to its host | 2,730; 456 | 201; 804 | 173; 2,359 |
| Flush to the host | 102; 107 | 54; 150 | 57; 188 |
| Host to primary, with the host's queue | 155; **836,529** | 73; 709 | 81; 2,118 |
| Primary to backup | 73; 51 | 36; 580 | 47; 2,014 |
| Wait for the previous log write, on the later target | **39,313**; 12,238 | **393**; 785 | 7; 136 |
| Its log write | 12,796; 9,199 | **635; 1,526** | 12; 124 |
| Acknowledgement | 200; 113 | 35; 288 | 29; 859 |
| Primary to host, and the flush's other records | 1,071; 129,889 | 127; 540 | 94; 627 |
| Host to generator | 160; 201 | 58; 131 | 54; 284 |

| Role, on the unthrottled drive | Computing: user mode | Sending: kernel | Waiting for a CPU | On the drive | Otherwise |
|---|--:|--:|--:|--:|---|
| 64 hosts, on 16 CPUs | 3.4 cores | 3.2 | 3.2 | Never | Idle, 85% of their time |
| 8 data threads | 2.5 | 5.4, with polling | 0.02 | A log write is active 94 to 98% of the time | They work for 22 to 44%, and poll for the rest |
| 3 monitors | 0.11 | 0.04 | 0.05 | | Idle |
| The drive | | | | Busy 99% | 12,600 log writes, 5,900 flushes and about 35,000 writes of compaction per second |

**Why the last ones were last.**

- Throttled: all of the slowest 1% belong to the busiest 1% of disks, which the scheduler holds at their hosts. The others wait for two or three large batches.
- Unthrottled: no kind of request stands out. Busy disks are 38% of all and 37% of the slowest 1%, and the shared disk 3.0 and 3.8%. Half of the slowest 1% start in 7 of 200 intervals of 10 ms.
  The largest hop is the log in 42% of them. The rest are spread over all hops, as in memory, where steal stops whole threads.

## What each cause costs

Switches that give up safety rotated each second within one run on the unthrottled drive. Medians of 6 s each, at a steal of 0.3 to 0.5:

| | p50, ms | p99 | Flushes per second |
|---|--:|--:|--:|
| Unchanged | 1.61 | 4.75 | 5,900 |
| Batches without their end marker and parity | 1.50 | 3.78 | 6,500 |
| No small writes of compaction | 1.10 | 3.31 | 9,900 |
| Both | 1.06 | 3.02 | 10,700 |
| No flush, as on a drive with a protected cache | 0.87 | 2.62 | |

Keeping the generator off the CPU of the drive's interrupt gained nothing. So the machines mostly wait, for the drive: two thirds of the median. It serves its queue in turns, and a durable write takes about three turns.
The number of compaction's requests lengthens each turn most, and the batches' extra bytes come next.

## After: 52ae4723

What changed for this job is compaction's [longer runs and smaller rounds](compaction-requests.md), and [less metadata](metadata-writes.md). Release 49ed8567 and the traced 52ae4723 ran alternately on the unthrottled drive, with stores of 6 GiB,
for 10 s after a warm-up of 16 s. The trace was on for 3 s of each of the latter's runs. `fencevol-bench disk` then had a p50 of 0.32 ms and a p99 of 0.92, so the limit was 0.8 and 1.4 ms.

| | 49ed8567 | 52ae4723 |
|---|---|---|
| Saved write p50, ms | 1.64, 1.70, 1.87 | 1.43, 1.46, 1.52 |
| p99 | 4.23, 4.39, 5.93 | 7.08, 3.64, 5.18 |
| p99 of the median second | 4.26, 4.08, 5.36 | 2.87, 3.42, 5.03 |
| Generator lag, p99 | 0.30, 0.24, 0.48 | 0.34, 0.22, 0.27 |
| KB for each operation | 9.0, 8.9, 8.8 | 9.0, 9.0, 9.0 |
| Steal, cores | 0.60, 0.29, 0.90 | 0.23, 0.28, 0.35 |

Only the second pair has little steal in both runs. It shows a gain of 14% in the median and 17% in the p99, and **no gain in the p99 is established** by the three together. The median is 1.8 times the limit, and the p99 2.6 to 5 times.
The baseline 8a6c831 ran once at the same sizes, with its own generator and without pinning: a p50 of 172 ms and a p99 of 1,015, at a steal of 3 cores, which proves nothing.

| Phase, us: the middle fifth; the slowest 1% | Before | Second run after |
|---|--:|--:|
| The write's round trip, with the generator's lag | 201; 835 | 183; 1,216 |
| Flush to the host, and host to primary | 127; 859 | 115; 1,287 |
| Primary to backup | 36; 580 | 32; 740 |
| Wait for the previous log write | 393; 785 | 335; 759 |
| Log write | 635; 1,526 | 563; 1,509 |
| The way back | 220; 959 | 182; 952 |

Hosts computed for 3.2 cores, sent for 3.2 and waited for a CPU for 2.8. The data threads worked for 22 to 40% of their time. The drive was still 99% busy, now with 14,400 log writes instead of 12,600: a faster log writes more batches, which
uses up the bytes that compaction saved. A log write's p99 fell from 1.67 to 1.21 ms. The log is the largest hop in 31% of the slowest writes, and half of those start in 5 of 200 intervals of 10 ms.

With the full stores, on a drive that throttled, three alternating runs of 60 s show [no gain at 75,000 ops/s, and a loss at 150,000](bugs/K1470-longer-backlog-on-a-throttled-drive.md).

## The log: four designs that were not adopted

Each rotated with the unchanged code within one run, by the switches of 4936abac.

| Design | Measured | Why not |
|---|---|---|
| Two extra blocks in a batch instead of three, with the data parity in the padding of the header and the end marker. Only its I/O was imitated | At 75,000 ops/s: 748 MB/s instead of 796, a p50 of 1.19 ms instead of 1.32, and a p99 of 3.98 instead of 4.15 | It needs no new format. But a damaged data block and a damaged marker of the last batch are restored today, and restoring any two blocks takes two whole parities beside the description |
| At least 400, 550 or 800 us between a group's log writes | 778, 744 and 716 MB/s, with a p50 of 1.35, 1.43 and 1.49 ms and an unchanged p99, at a steal of 0.9 to 1.5 | It saves a tenth of the bytes for a longer median, and would make a fast drive's log ten times slower |
| A target's four logs write in common rounds, to share a flush | Without compaction's small writes, on a slower drive: a p50 of 2.00 ms against 1.85 with three groups. The runs with four had a backlog | No gain in the median |
| Two or three groups instead of four | Two: a backlog. Three: a p50 of 2.5 ms on that slower drive | No valid comparison; the default stays |

## What stands in the way

1. **A drive that throttles.** With the main job's stores of 16 GiB, it takes 320 to 560 MB/s for most of a run at 150,000 ops/s, where two plain copies are 860. At 75,000 they are 430. No design keeps up with that.
2. **The flush.** This drive's cache is not protected. Without flushes the median is 0.87 ms, which is the limit.
3. **Compaction's requests.** They cost 0.5 ms of the median, and [fewer need more bytes](compaction-requests.md#the-two-aims-exclude-each-other).
4. **The tail without the drive.** The same job in memory has a p99 of 1.6 ms without steal, and 3.3 ms with 1.8 cores of it. That leaves a drive at most 0.4 ms, and its own p99 is 0.9.
5. **7.7 KB for each operation** is out of reach with today's guarantees: data and metadata take 6.0, compaction 1.6 to 1.8, and the batches 1.2 at 150,000 ops/s and 3 at 75,000.
