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

## The order of a turn, a send thread, and a fourth data thread

The figures in this section are from an idle virtual machine with 32 AMD EPYC cores, with the stores in memory and placed threads. The variants rotated every 1.5 s within one
run, and a cell is the median over intervals of 0.5 s. That leaves out rare stalls, so a whole run's p99 is higher. Commit 0e6e134b has the driver and the switches.

### Roofline

A saved write needs four messages: the write, its record, the acknowledgement and the commit notice. The floor sends those, and takes 128 us of the targets' time for each
of 21,000 flushes per second. Our threads take about as much for each record, but had 35,000 records per second, and 6.3 TCP segments for each flush. The rest are background write-back,
pings, shared blocks, first writes and cold reads. The profile is flat: AES-GCM has 10% of a data thread's work, waking the hosts 10%, and copies in user space 6%. No single copy has 2%, so none was removed.

### Each change by itself

At 150,000 ops/s, after a warm-up of 30 s; 14 intervals each, steal 0.04.

| Variant | p50 / p99, ms | Cores: hosts + targets | Result |
|---|---|---|---|
| Three data threads | 0.92 / 2.03 | 8.5 + 6.0 | |
| A: a flush carries the blocks that expire within 50 ms (97298e55) | 0.89 / 1.99 | 8.5 + 6.0 | **Kept** |
| A and B: replication sends first, and a turn sees its own tmpfs write (5026b445) | 0.83 / 1.91 | 8.4 + 6.0 | **Kept** |
| A and B, with those sends before the disk submission | 0.81 / 1.98 | 8.4 + 6.0 | No gain |
| A and B, with all sends before it | 0.87 / 2.12 | 8.5 + 6.0 | Worse |
| A and B, with commits answered before new requests are read | 0.88 / 2.08 | 8.4 + 6.0 | Worse |
| A, B and a thread that sends the replies (7c5b6ca1) | 0.83 / 1.93 | 8.2 + 8.0 | Reverted |
| The same with Reno; with acknowledgements on that thread; with replication before the submission; with compaction writes of 16 blocks | 1.71; 1.73; 1.69; 1.67 | 8.2 + 7.9 | Equal, so the thread alone probably has 1.7 too |
| The same with one CPU for each host; with four for each 16 | 0.72 / 1.64; 0.78 / 1.75 | 7.6; 8.1 + 8.0 | Not adopted: [busy hosts could share one](thread-placement.md) |
| **Four data threads**, in the next run, 10 intervals each: alone; with A and B | 0.72 / 1.67; 0.77 / 1.67 | 8.3 + 8.0 | **Kept** |
| Four data threads and the send thread | 0.73 / 1.90 | 8.1 + 9.8 | The hosts lose two CPUs |

The p99 of A and of B is within the noise. A's own gain is in messages: 5.7 segments for each flush instead of 6.3, and 3% less CPU time on the targets, for 0.5% more appended bytes (two
concurrent pairs at `--scale 16`, without polling). Without any background write-back, a short series had 0.94 / 2.01 against 1.04 / 2.39, which bounds that gain.

I expected the send thread to beat a fourth data thread, because it needs no log. It gains as much at 150,000 ops/s for the same two cores, but does not carry 300,000:

| 300,000 ops/s, with A and B; 6 intervals each, steal at most 0.06 | Writes over 256 KiB on a worker | Inline (a4858ee4) |
|---|---|---|
| Three data threads | | 5.47 / 120 |
| Three, and the send thread | 4.51 / 470 | 2.74 / 54 |
| **Four** | 1.74 / 7.73 | **1.30 / 4.60** |
| Four, and the send thread | | 1.29 / 4.61 |

A tmpfs write holds the file's lock, and a worker shares its CPUs with the hosts. A stall made the batches large, large batches went to workers, and those stalled the other threads: under a backlog, turns of
over 1 ms spent 655 us in the submission. Inline writes gain nothing on a real disk. On a busy machine `sequential-writes` had 240, 264 and 272 MB/s with them, and 248, 199 and 253 without.

`cluster up` chooses four threads only for a large cluster on a large machine. The configuration's default stays 3: `format` does not know a target's CPUs, and each log adds
three blocks for each of its batches to a disk that is usually the limit. Six threads and 12 shards had 0.97 / 4.69 in one run with a steal time of 0.59, in which the hosts had only 12 CPUs.

The first seconds after a prefill mislead. The prewriter still holds the file's lock, and hosts return their crash logs' chunks. Four chunks at once stalled a host for about 2.3 ms, so it now returns one (090c79ca);
that was not measured again.

### Whole runs of the result

One run each, with four threads unless stated, on another machine of that kind. Its processors waited for the hypervisor far longer, and three of the five runs have too much steal time to count.

| Run | Seconds | p50 / p99, ms | Cores | KB per operation | Steal |
|---|--:|---|---|--:|--:|
| In memory, 150,000 ops/s | 30 | 0.84 / 2.41 | 8.4 + 7.9 | | 0.11 |
| 300,000 ops/s, without a backlog | 40 | 2.79 / 29 | 12.9 + 8.1 | | 0.95 |
| `fleet-misaligned`, which reaches its rate | 10 | 3.90 / 232 | 10.8 + 8.1 | | 0.55 |
| On the disk, 75,000 ops/s, half size, three threads | 15 | 1.90 / 822; 2.2 to 2.6 until the disk throttled | 5.0 + 5.9 | 9.6 | 0.01 |
| The same with four | 15 | 10.9 / 1,510 | 5.7 + 7.5 | 8.6, under a backlog | 1.82 |

So the cost of a fourth log on a disk is unmeasured.

## Each goal, its bottleneck, and the designs built

The floor ran once at the end of the rotating series: a p99 of 1.44 and 1.89 ms at steal times of 0.2 and 0.4, on 5.7 + 2.7 cores, and 3.39 ms at 300,000 ops/s (steal 0.9).

| Goal | Now | Bottleneck | Designs built, and their figures |
|---|---|---|---|
| In memory, p99 1.5 ms | Missed: 1.67 in the median interval; 1.74 and 2.41 for whole runs | Four waits for a data thread's turn, and the wake-ups of hosts | A fourth thread, 1.67; a send thread, 1.7; four orders of a turn, 1.91 to 2.12; against 2.03 |
| 10.8 cores | Missed: 14.4 with three threads, 16.3 with four | Polling on the targets; a host's wake-up and cold caches for each request | No polling: 8.9 + 4.8 cores, but a p99 of 2.95 against 2.39 (4 intervals, just after the prefill). One CPU for each host: 7.6 instead of 8.2. Fewer messages: 3% on the targets. [A profile-guided build](compiler-optimization.md): 4% |
| 300,000 ops/s, p99 5 ms | Missed: 4.6 in the median interval; 6.5 for that run with all its variants; 29 with steal time | The data threads and the tmpfs lock, and then the machine: 28 of 32 cores are busy | A fourth thread, 4.6; a send thread, 54; against 120 |
| On the disk, p99 2 ms | Missed: seconds (K740); 2.2 to 2.6 at 75,000 ops/s while the disk is fast | The disk throttles to 330 to 550 MB/s, and two plain copies at 75,000 ops/s are 430 | [Copying and filling](store-generations.md#the-disk-still-throttles); [a queue at the hosts, and raw segments](disk-overload.md); [a common log](shared-log.md); [writes in flight](target-data-path.md#on-the-disk) |
| 7.7 KB for each operation | Missed: 8.6 to 9.6 | Data and metadata take 6.1 and compaction 1.8, which leaves nothing for a batch's header, end marker and parity (2.0) | [Copying, 0.48 bytes for each byte, and filling, 0.28](store-generations.md#three-designs); [500 us between log writes](target-data-path.md#on-the-disk), 15.6 blocks in a batch instead of 14.4; [raw segments](disk-overload.md#a-new-store-is-written-once) |
| Quiet disks under overload, p99 10 ms | Missed: 30 to 150 ms (K690) | Batches of 3 to 4 ms cost a disk 5 to 7% of its rate | [Two controllers](fair-scheduler.md#work-conservation): one for a delay of 2 ms, with 25 to 44 ms for the quiet disks and seconds for the others; one for a standing queue, with 32 to 363 ms |

Nothing new was built for the last three rows.
