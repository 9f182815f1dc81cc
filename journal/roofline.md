# Where the fleet job's time goes

## Problem

At 100,000 ops/s the saved write had a p99 of 8 to 17 ms, and every run stalled for about a second
"when compaction starts". 150,000 ops/s ended in latencies of seconds. Unless stated otherwise, the
figures below are single runs of 5 to 8 s on an otherwise idle 32-core virtual machine.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| The scheduler packs the threads onto too few processors. Hosts waited 45 us for one at each wake-up while a third of the machine was idle. | Target threads, generator threads and hosts pinned to separate processors | p99 at 100,000 ops/s was 4.5 and 4.1 ms without pinning, and 8.4 and 9.5 ms with it (noisier runs). No gain, so there is no setting for it. |
| The stalls come from compaction, because the log waits for space. | The same load on a store that has not wrapped | It stalled too, with no compaction and with idle target threads. |
| The allocator costs much. | mimalloc with huge pages | p50 1.74 ms against 1.70 to 1.85. Not adopted. |
| The disk writes 2 to 3.6 GB/s, as the probe of each run says. | See below | Only for a small file, or for a few seconds. |

## The disk is slower than its probe

A program without any fencevol code wrote 1 MiB at a time from four threads. On a 16 GiB file it held
2.0 to 3.5 GB/s for 25 s. On a 32 GiB file, the size of the job's two stores, it alternated between
about 1.8 GB/s and about 430 MB/s, in periods of 10 to 16 s. Presumably the hypervisor caches writes
up to a limit, and then throttles them to the speed of its own storage. That became
`fencevol-bench disk`; docs/performance.md has its results.

The slow periods explain the stalls, and why they came at about the same time in every run: after
the same number of bytes. The log then waits for space only as a consequence. Nothing in the store can
avoid them. Writing fewer bytes would help, but the floor is 2 x 1.02 bytes for each byte of data,
and the job writes 2 x 1.55.

The 16 GiB file was throttled too in a later and longer run. All further tuning used half of the job's sizes (stores of 8 GiB, a working set of 4 GiB and a target
cache of 2 GiB), which keeps its ratios and avoids the throttling for about 30 s.

## The hops of a flush

Temporary timestamps at eight points, joined by sequence number and LSN. Mean microseconds of the
middle fifth of all records, with two threads on each target:

| Load | Host to primary | To backup | Wait for the batch in flight | Log write | Acknowledgement | Commit | To host | Total |
|---|---|---|---|---|---|---|---|---|
| depth 1 | 40 | 80 | 10 | 185 | 29 | 0 | 79 | 427 |
| 30,000 ops/s | 130 | 95 | 128 | 338 | 71 | 12 | 148 | 925 |
| 100,000 ops/s | 167 | 173 | 238 | 479 | 161 | 30 | 210 | 1,460 |
| 150,000 ops/s (all sends inline) | 510 | 655 | 581 | 984 | 683 | 69 | 433 | 3,919 |

Every hop into a target waits for an iteration of its loop, so all of them grow together once the
threads are nearly saturated. A commit meets five iterations. Two things follow: no single step of
background work may be long, and two threads are too few.

## Changes

| Change | Rate | Before: p50, p99 in ms | After |
|---|---|---|---|
| Compaction in slices of 20 us, with prefetching in scans and commits and no kernel timer while polling (not measured separately) | 100,000 | 2.72, 9.2 | 1.97, 5.2 |
| Compaction reads 160 KiB and writes 192 KiB, instead of 384 and 512 KiB | 150,000 | 2.85, 10.1; with other trial changes 3.38, 13.5 and 3.57, 12.2 | 2.38, 7.8; 6.6, 27 (noisy run) |
| 96 KiB for both | 150,000 | | 3.18, 13.7: no further gain |
| Three threads instead of two | 150,000 | 2.38, 7.8; 6.6, 27; 3.18, 13.7 | 2.34, 7.4 |
| Four threads | 150,000 | | 2.38, 5.3; 2.31, 6.6 |
| Eight inline sends instead of two, with three threads | 100,000 | 1.69, 5.3 | 1.58, 3.2 |
| The same | 150,000 | 2.34, 7.4 | 2.20, 5.9 |

Only the first change and the number of threads are clearly beyond the noise. Four threads were no
better than three: their p99 at 100,000 ops/s was 4.1, 9.5, 14 and 28 ms against 3.2, 4.3 and 5.3 ms,
presumably because eight logs queue on the one disk, and they poll on two more cores.

A slice that is short must not starve compaction when the loop's iterations are long. So the number
of slices between two iterations follows their length (`CompactionPacer::finish_slice`).

## Two faults of the tail

- **256 hosts made a target seem silent.** In both of two prefills, a running target was
  excluded. All streams of a loop shared 2 MiB of receive buffers and took turns, so the
  replication link waited behind every host that was writing back. In a unit test with 128 busy streams,
  another stream waited for 26 to 69 MB of their data. Replication links now have their own buffers.
  That did not end the fault: one of two further prefills still had an exclusion, on a machine whose
  hypervisor withheld processors. [Its cause](false-exclusions.md) was found later. The change's effect on the fleet's latency has not
  been measured alternately; the one later run had a p99 of 2.7 ms at 50,000 ops/s, and 184 ms at
  100,000, which may have been the disk.
- **A requested scrub issued 70,000 reads per second**.
  The saved write had a p50 of 23 ms and a p99 of 166 ms at 50,000 ops/s. It now pauses while the log is
  in use. That gave 1.3 and 7.1 ms, with 12,500 reads per second, on a quieter machine.

## Flushed writes beside Ceph

The comparison with Ceph gave 38,000 to 62,000 flushed writes per second, where it had given 117,000 to
155,000 before these changes. To look for a regression, the workload ran alone on small stores, twice
alternately: 176,000 and 192,000 with three threads, and 145,000 and 153,000 with two. That points to
the disk's throttling, but the older commit was not run again beside Ceph.

A later comparison, at 926943f, reversed the two: 8.5 times Ceph for flushed writes, and 5.2 for the mixed
workload, whose runs gave 281,000, 73,000 and 114,000 ops/s. The earlier ratios were 2.6 and 10.1.

## After the work on isolation, memory and failure detection

Half size, three alternating runs of 4361cb4 and of 1c7d578, on a machine whose hypervisor withheld 1.5 to
7.7 cores at these rates, and more from the older commit. The changes were not measured separately.

| Saved write p99 in ms | 4361cb4 | 1c7d578 |
|---|---|---|
| 100,000 ops/s | 15, 17, 15 | 10, 7.9, 11 |
| 150,000 ops/s | 759, 717, 474 | 20, 18, 33 |

The first runs of 60 s near the disk's limit then showed a cost that short runs had hidden: at 72,000 ops/s
the whole run's p99 is worse than the baseline's (docs/performance.md). The next step is to record the
disk's latency in the slow seconds, and to try fewer, larger log writes while the disk is slow.
[slow-disk](slow-disk.md) continues this.

## What remains

A target thread's profile under load, taken on a busy machine, is flat: kernel 28% (mostly TCP), TLS 17%, copies 15%, index
updates 9%, compaction and checkpoints 14%, checksums 4%. A host spends 33% of its time returning
from the idle state and 6% waking other processes; its own code takes 27%.

One log for all threads of a target would save two thirds of the log's requests. It needs segments
that several threads own, and so another format and another recovery. It was not built: the log write
and the wait for it are half of a flush, the disk alone needs 0.5 ms for both, and the full job is
bound by the disk's bytes and not by its requests.
