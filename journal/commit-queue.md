# The length of the log's queue under overload

## Problem

When the drives carry 80% of the load, quiet disks should keep a p99 of 10 ms (K690). They had 50 ms or more, because the [rate limit](fair-scheduler.md#work-conservation) keeps a queue of 20 ms and 256 blocks
in each shard. The commit "Add throwaway switches for the prewriter and the commit queue" has the switches of this entry.

## 10 ms and the full throughput exclude each other

A write waits for the rest of one batch and for its own, so a p99 of 10 ms needs batches below 5 ms. With the 0.2 ms for each batch of `FairShare`'s disk that loses over 4%, and the test allows 3%. Priority
for quiet disks would not help, because they are 70% of each batch. Only several writes in flight, or a lower fixed cost, would. Fixed lengths in the simulator, as the quiet disks' p99 in ms and the part of the bandwidth that is used:

| Queue: ms, blocks | 0.2 ms for each batch | With 1 ms of jitter | The same, with room only for the quiet disks |
|---|---|---|---|
| 20, 256 | 50; 0.99 | 60; 0.96 | 95; 0.95 |
| 10, 128 | 30; 0.98 | 41; 0.92 | 377; 0.92 |
| 6, 96 | 21; 0.97 | 34; 0.89 | 704; 0.91 |
| 3, 48, and a start at 10 ms | 14; 0.94 | 28; 0.86 | 857; 0.89 |

So no fixed length suits every drive.

## Options

| Option | Assessment |
|---|---|
| Estimate the fixed cost by a regression of a batch's time on its size | Not built. The other logs on the drive look like a fixed cost |
| Shorten the queue while the throughput stays within 3% | Not built. The first shard to do so loses its share to the others, and compaction alone varies the throughput by more |
| Hold the busiest disks' writes at the primary | Not built. A host's writes commit in order |
| **Two lengths, chosen by the unloaded latency, and a way back to the long one** | Chosen: `CommitRate` |

The first form chose the short queue up to an unloaded delay of 0.6 ms, and at any throughput. Shards then disagreed on the loaded machine, and logs with 2,000 blocks per second stayed at the minimum rate for a
second longer. In one concurrent pair of runs at a steal of 2.8 cores, the quiet disks' p99 was 357 ms against 223. The bounds are now 0.3 ms and 6,000 blocks per second.

Each way back has a test in `Slowdown`. The figures are of the first form:

| The latency rises with the overload | Always long | Without that rule | With it |
|---|---|---|---|
| To 1.5 ms; the granted rate falls below 40 blocks per second | 54 ms; 0.92 | 666 ms; 0.76 | 55 ms; 0.92 |
| To 3 ms, with 16 bulk writers; the throughput falls by a third | 0.85 | 0.29 | 0.85 |

## Result

In the simulator, at 80%: 18 ms and 0.946, against 49 ms and 0.990.

One log of the main job at its full rate, **in memory**: `bench/measure_overload.py --disk-rate 120 --lead-time 3 --warmup 16 DIR --scale 4 --store-gib 6 --working-set 3G` with `shard_group_count=1` and `data_shard_count=2`.
One run for each row, on a busy machine. All but the rows of 3d3a6f90 include the [long dead runs](compaction-requests.md).

| Version | p50, ms | Quiet disks, p99 | Data, MB/s | Steal |
|---|--:|--:|--:|--:|
| 20 ms, 256 blocks | 38 | 58 | 83 | 0.05 |
| The same, with gradual rounds of compaction | 38 | 62 | 83 | 0.36 |
| 4 ms, 48 blocks | 11 | 19 | 81 | 0.06 |
| The same, with gradual rounds; two runs | 12; 12 | 19; 18 | 79; 80 | 0.24; 0.09 |
| 2 ms, 24 blocks, with gradual rounds | 8 | 14 | 78 | 0.07 |
| **As merged**; two runs | 11; 11 | 16; 31 | 82; 82 | 0.06; 0.07 |
| 3d3a6f90, alternating with those | 84; 146 | 234; 436 | 76; 78 | 2.1; 1.1 |

The last row proves nothing, because of its steal time. The log writes 1.07 bytes for each byte instead of 1.03, which is the loss of throughput.

**On the machine's drive the short queue was never chosen.** Where it was printed, the lowest mean commit took 0.9 to 1.1 ms beside the other work on that machine. Three alternating runs there, with the first form, had a quiet disks' p99
of 55, 53 and 480 ms, against 331, 80 and 482 for 3d3a6f90. What differs is presumably the work of compaction.

## What remains

- The first second after a slowdown has 100 to 200 ms. The limit starts after 300 ms of a standing queue, and only the busiest disks' share drains it. An earlier start limits a drive that carries its load.
- Bulk writers that never cause a queue of 40 ms still share the drive by hosts.
- Shards whose measurements lie on both sides of a bound can disagree. Those with the short queue then get less, until their throughput has been low for 600 ms.
