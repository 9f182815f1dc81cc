# The variants of the fleet

## Problem

With the stores in memory, `fleet-database` had a saved-write p99 of 906 ms, `fleet-bursts` 822 and `fleet-misaligned` 9,300. In the first two, all but the busiest disks had 11 and 94.

## Method

All runs were on 4 or 8 cores of a machine with a load average of 50 to 100 and up to 9 cores of steal time, so tails mean little. A cluster with one shard group
at `--scale 3` gives each data thread its full-size load. `target.poll_time` was 0, so that CPU time is work. Nothing was repeated at full size.

## What each variant costs

Microseconds of CPU time for each operation, in one run each at `--scale 8`:

| Workload | Hosts | Targets | Cause |
|---|---|---|---|
| `fleet` | 34 | 31 | |
| `fleet-misaligned` | 45 | 42 | Each write changes two blocks, and first reads those that are not cached |
| `fleet-database` | 48 | 45 | A round trip and a record for each write, instead of for five |

The fleet keeps the data threads 71% busy, so 1.4 times that saturates them. A saturated thread has longer iterations with larger batches, and then needs less for each
operation: 25 us in `fleet-database` at 1.4 times its rate. So the threads can carry that workload, and its backlog had another cause.

## A busy thread looked like a slow link

A host limits the rate of its disks when the round trip, without the commit, has a standing queue of 10 ms, and then holds that part at 1.5 ms. That suits a link, which
has no cost for each batch. But the same part includes the wait for the primary's current iteration. After one overload, such as a prefill, the limit kept the iterations
short, which made them inefficient, which kept the limit.

That part of the transit now does not count which is below the commit's own delay, up to 5 ms. A commit takes several iterations, so it is long when they are, and short
when only the link is full. This needed no change of the protocol.

`BusyThread` in `fair_share_test.cpp` models a thread with a cost for each iteration and for each block. It is overloaded for 1 s, and then has a load that it can carry.
Each cell has the p99 in ms of the third second after that, of all disks and of all but the busiest:

| Iteration; block, us | Share of the thread for blocks | Before | After |
|---|---|---|---|
| 150; 46 | 80% | 8; 8 | 11; 11 |
| 150; 52 | 91% | 211; 12 | 15; 15 |
| 300; 46 | 80% | 396; 10 | 13; 12 |
| 300; 52 | 91% | 608; 17 | 27; 27 |

The price is paid in a lasting overload. With 400 and 70 us, or 122% of the thread, the quiet disks have 78 ms instead of 38, and the thread carries 13,450 blocks/s instead of 12,830.

My first parameters showed no difference, because the limit ended by itself. Real processes show the symptom, with `scheduler.rate_limited` rising only
during the backlog, but two alternating pairs of runs decided nothing: 7,785 and 1,300 ms before and 27 and 2,919 after, with 2 to 9 cores of steal time. On a calmer machine, at 1.6 times the
rate, neither version had a backlog: 124, 60 and 22 ms before, and 68, 88 and 13 after. So only the model shows this gain.

## The cost of a record

From here on, the two versions ran at the same time on the same four cores, so that both saw the same noise. That resolves about 1% of CPU time. Each pair of figures is one run.

In `fleet-database` the allocator had 9% of the targets' time, and other work for each record about 6%. The primary now puts the writes of one iteration into one record, up to 16 blocks.
It waits for nothing, and the formats are unchanged, because a record could always name several requests.

| Targets' us for each operation | A record for each write | Shared records |
|---|---|---|
| `fleet-database --scale 8` | 38.7, 36.3 | 36.8, 35.1 |
| The same at `--scale 16 --rate 600000` | 22.7, 22.3, 23.1 | 21.2, 21.4, 21.7 |
| Its saved write, p50 in ms | 10.6, 10.2, 7.7 | 9.2, 7.7, 6.7 |
| `fleet --scale 8` | 28.7, 27.7, 29.0, 29.6 | 28.7, 28.2, 29.4, 29.7 |
| `flushed-writes --scale 8` | 20.8, 21.7, 19.9 | 20.7, 21.5, 19.9 |

I expected 10%, and got 3 to 7. The rest is the cost of a block, about 9 us on each target, which is spread over a dozen copies and misses of the processor's cache. None has over 7%.

`glibc.malloc.tcache_count=2048` gained the same 4 to 5% in `fleet-database` before this change. After it, a count of 512 gained about 1%, and nothing in `fleet`, so it is not set.

## Large writes

In `fleet-mixed-sizes` a flush carried up to five writes of up to 1 MiB, which had waited in the cache meanwhile. A write of 64 KiB or more now starts its write-back at once, through the
scheduler, so rewrites still coalesce under overload. Waiting could save no message at that size. A `dirty_timeout` above the default turns this off, since it asks for the opposite.

| `--scale 16`, 15 s, private disks | Before | After |
|---|---|---|
| Saved write, mean in ms | 3.33, 4.72, 4.20 | 2.70, 3.97, 3.12 |
| p90 | 7.6, 10.7, 9.4 | 6.2, 9.1, 7.0 |
| p99, of 750 samples | 17.2, 21.6, 18.6 | 13.6, 22.4, 15.9 |
| The write alone, mean | 0.89, 1.53, 1.27 | 1.09, 1.71, 1.40 |
| Targets' us for each operation | 385, 395, 392 | 406, 421, 398 |
| `sequential-writes`, MB/s | 189, 274 | 190, 266 |

The targets get 2 to 7% more work, for the rewrites that the cache no longer absorbs. A p99 of 3 ms is out of reach here: 1 MiB takes the host's thread 1.4 ms, and each target as long again.

## Partial writes without a read

[Two designs](host-data-path.md#partial-writes) had failed. A third would send only the written sectors, and let the primary merge them. Before building it, I measured its upper bound with
a throwaway host that takes every uncached block for zeros, under a load without reads. That saves the whole read, where the real design would still read on the primary.

| | Read first | No read at all |
|---|---|---|
| `fleet-misaligned --write-fraction 1`: hosts' us for each write | 49.7, 49.5 | 41.9, 42.0 |
| Targets' us | 53.3, 54.1 | 50.3, 50.5 |
| Saved write, p50 in ms | 3.6, 3.3 | 2.7, 2.5 |
| `misaligned-writes`: ops/s; targets' us | 16,800; 45 | 28,700; 36 |

The targets are the limit of the fleet, and would gain at most 6%, before the cost of merging. Their cost is the two blocks that each write replicates and stores. It was not built.
One disk's 150,000 writes per second are 1,230 MB/s of blocks, over twice its sequential rate. That needs a store that logs sectors.

## First writes, boots and evacuations

Nothing was changed for these.

- A first write costs the host's thread 24 us, and the goal allows 6.7. The profile is flat: copies 12%, the crash log 12%, the allocator 10%, locks 7%. One zeroing record for a whole
  batch would save an estimated sixth. On that workload's 2 TiB disk, map blocks and the journal add 2 KB to each write.
- The tail of `fleet-boot` is its first second: 15.7 ms, and then 3.7 to 5.8. No step of an open has over 3% of the CPU time. The previous hosts still hold their locks in that second,
  because the generator boots at once after the shutdown.
- `fleet-evacuation` gives one host 19,000 writes at once, which take its thread an estimated 0.4 s. Both events weigh ten times more in a run of 6 s than in one of 60.

## One lock for a store on tmpfs

Linux holds a tmpfs file's inode lock during each write. Three processes wrote 3,600 MB/s to one file, 10,200 to three, and one process 4,100. A target's data threads, its compaction and its
prewriter all share that lock. In `fleet-misaligned` at a third of its rate it was held 12 to 16% of the time, which suggests 35 to 50% at full size. Its holder can be a worker thread that shares
a CPU with hosts. That may explain some tails in memory; I did not show it. Mapping the file would avoid the lock, but a killed target would unmap it before its sockets close, so that was not built.

The old figures had a warm-up of 3 s. The prewriter then still writes as many bytes as the log, and in four of six runs the median fell by half or more after the first seconds, probably because it had finished.
Use the default warm-up.

## The result

One run of 10 s each at `ccf18da8`, after a warm-up of 2 s, with one shard group at `--scale 3`, on 8 cores at a load average of 25. Each data thread had its full-size load and a CPU of its own,
but no second thread shared its store.

| Workload | Saved write p50, ms | p99 | Generator lag, p99 | Hosts' + targets' us | Steal, cores |
|---|---|---|---|---|---|
| `fleet` | 0.42 | 1.9 | 0.2 | 34 + 24 | 0.04 |
| `fleet-database` | 0.54 | 5.4 | 1.3 | 52 + 37 | 0.03 |
| `fleet-misaligned` | 0.78 | 9.4 | 0.9 | 44 + 33 | 0.01 |
| `fleet-bursts` | 0.61 | 30 | 2.6 | 35 + 23 | 0.20 |
| `fleet-cold-reads` | 0.98 | 13 | 2.3 | 55 + 24 | 1.69 |

None had a backlog, and all variants miss 3 ms. This layout cannot be compared with the full-size figures: the old code had no lasting backlog in it either. In `fleet-misaligned` the data threads were 80% busy.
A lower limit for inline tmpfs writes (48 KiB) and a shorter write-back period (25 ms) made no visible difference in two runs each.

What remains is the threads' utilization. [A fourth thread](target-data-path.md#more-threads) would lower it by a quarter, at the price of a fourth log. That was not measured on these workloads.
