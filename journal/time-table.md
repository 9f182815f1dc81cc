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
