# Fewer requests for compaction

## Problem

In the [time table](time-table.md), compaction's 35,000 small writes per second are the largest gap: without them the median saved write falls from 1.61 to 1.10 ms.
That drive takes about 7 us for each request and 1 us for each block. The aims were a quarter of the requests, and 1.2 KB for each operation instead of 1.8.

The commit "Add throwaway switches and models for compaction's requests" has the switches, two block-level models (`exp/sim.cpp`, `exp/sim2.cpp`) and the I/O pattern
without fencevol's code (`exp/pattern.cpp`).

## The two aims exclude each other

About 27% of the main job's blocks outlive the young generation, and their lifetimes are independent. They can fill dead runs, which takes requests, or
free segments, which takes copies of old blocks. The model of a half full store of 16 GiB, for each block of data, from 40 to 100 s:

| Destination | Blocks written | Read | Requests | Drive time by that formula, us |
|---|--:|--:|--:|--:|
| All dead runs, as before | 0.27 | 0 | 0.118 | 1.10 |
| The longest runs that hold half of a segment's garbage | 0.27 | 0 | 0.086 | 0.88 |
| The same with a quarter | 0.27 | 0 | 0.079 | 0.82 |
| The same, with a young generation of 0.8 of the free space instead of 0.5 | 0.23 | 0 | 0.092 | 0.88 |
| All dead runs, and 1.1 of the free space | 0.20 | 0 | 0.146 | 1.23 |
| Runs of at least 4 blocks, and otherwise free segments | 0.41 | 0.25 | 0.042 | 0.96 |
| Only free segments | 0.48 | 0.45 | 0.017 | 1.05 |
| The same, with three streams by age | 0.46 | 0.43 | 0.017 | 1.01 |
| 75% full: all dead runs; only free segments | 0.40; 1.53 | 0; 1.52 | 0.309; 0.048 | 2.56; 3.39 |

So a quarter of the requests costs 1 KB more of writes and 2.5 KB of reads for each operation, and saves no time. The pattern on the real drive agrees. It has 8 durable logs at the
main job's rate, and rotates its variants every 0.3 s. Each cell is the median of the p50s of a commit, in us. Other work loaded the machine, in the second run also the drive.

| Background I/O | 9 rounds | 17 rounds |
|---|--:|--:|
| None | 526 | 1,157 |
| Runs of 2 blocks, 12 requests at once, as before | 862 | 3,577 |
| The same, 3 or 4 at once | 806 | 3,139 |
| The same, 48 at once | 994 | |
| 12 at once, submitted directly behind; before a log write | 986; 969 | |
| **Runs of 3.2 blocks**, 6 or 12 at once | 686 | 2,178 |
| Half long runs, and half free segments | 768 | 2,201 |
| Only free segments | 701 | 3,589 |

I had expected a gain from submitting behind a log write. There is none, because eight logs leave the drive no idle time.

## The first choice

Compaction filled the longest runs of a segment that together hold a quarter of it, or all if its garbage is less. The short ones grow until the next visit. The young generation had two
thirds of the free space, and still at most the cache's size. `fencevol-store-bench` with one group of 2 GiB in memory, one run each; blocks and requests for each block of data:

| | 48% full | 72% full |
|---|---|---|
| Before | 0.26; 0.114 | 0.40; 0.295 |
| Long runs, a quarter of the segment | 0.26; 0.076 | 0.40; 0.296 |
| A sixth; a tenth, requests only | 0.075; 0.074 | 0.297; 0.285 |
| A sixth, and a young generation of 0.35 | 0.30; 0.078 | 0.45; 0.321 |
| A sixth, and two thirds | 0.23; 0.079 | 0.36; 0.281 |

The targets' processor time did not change measurably, although a copy now needs twice the index lookups. `LargeGenerationTest` counts the requests.

Blocks copied for each block of data by `bench/run-fleet`, in memory, one run each. At scale 8 the processors were overloaded.

| | Before | After |
|---|--:|--:|
| Stores of 2 GiB: `fleet`; `fleet-sequential` | 0.37; 0.15 | 0.31; 0.09 |
| Stores of 1 GiB: the same, and `fleet-full-store` | 0.34; 0.44; 0.42 | 0.36; 0.51; 0.41 |

A store of 1 GiB thus loses, presumably because its open and queued segments take a third of what counts as free. The main job's log grew from 3.3 to 4 GiB on each target, which is a larger
footprint for a drive that throttles by it. Checkpoints write 0.025 for each byte, or 0.14 KB for each operation, and were left alone.

## The fleet disagrees

On the drive, the fleet job then sent as many requests as before. Its old segments have less garbage than the benchmark's, and the larger young generation left them under a quarter, so nothing was selected.
Requests were therefore counted in the job itself: `bench/run-fleet --scale 2 --duration 70` in memory on a busy machine, with one run for each row and two for the first. Both columns are for each block of data, without each group's first two samples.

| Young generation | Selected part of a segment | Blocks copied | Requests |
|---|---|--:|--:|
| Half of the free space | All, as before | 0.28, 0.29 | 0.113, 0.112 |
| Two thirds | All | 0.27 | 0.131 |
| Two thirds | A quarter: the first choice | 0.27 | 0.123 |
| Two thirds | A tenth | 0.26 | 0.097 |
| Half | A tenth | 0.30 | 0.087 |
| **Half** | **A sixteenth** | 0.29 | **0.083** |
| Half | 1/32 | 0.29 | 0.087 |
| 0.4 | An eighth | 0.32 | 0.082 |

The chosen row saves a quarter of the requests, at 22.1 us of the targets' time for each operation instead of 22.0. The young generation has its former size again: the larger one saves 0.15 KB for each
operation, but costs requests, footprint, and copies in small stores.

## A sixteenth is too little once compaction falls behind

Those runs counted requests, but not how many of them follow each other. Each filled segment takes a read of its summary, its rounds, and a write of its summary, in series. So a sixteenth halved the throughput wherever
compaction's latency is the limit ([K1470](bugs/K1470-longer-backlog-on-a-throttled-drive.md)). The selected part now grows with the rounds, from a sixteenth to all.

## Gradual rounds

A round had up to 12 requests and 48 blocks, and 32 requests and 2 MiB once no slack was left. It now grows from 4 requests and 24 blocks to those limits, and so settles at the lowest size that keeps up.
The gain is within the noise of each measurement, but they mostly agree. The pattern's p99 was 12.6 ms with 4 requests and 23.8 with 12 in the loaded run, and equal in the other. In `fencevol-store-bench` on the drive, with variants that rotated
every 0.5 s, a similar rule had a p50 of 1.54 ms and a p99 of 10.1, against 1.50 and 15.3.

## The prewriter: no gain

On a new store the log and the prewriter both write to space that the drive has never stored. `fencevol-store-bench` on new files, 70,000 blocks per second on each of two targets, medians of six alternating runs of 2 s:

| Prewriter | p50, ms | p99 |
|---|--:|--:|
| Unchanged: durable pieces of 512 KiB, eight at once if the log is about to wait | 1.41 | 9.6 |
| The same pieces without a sync, and one sync for each segment | 1.49 | 12.8 |
| One sync, and rounds that grow from 256 KiB to 1 MiB with the need | 1.71 | 7.5 |
| One sync, and a whole segment at once | 1.40 | 10.1 |

At 105,000 every variant had a backlog, with a p50 of 3 to 20 ms. The cost is therefore that of the bytes, and the prewriter is unchanged. Only fewer of them would help: a log that is reused early and grows slowly, which was not built.
