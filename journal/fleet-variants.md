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
during the backlog, but two alternating pairs of runs decided nothing: 7,785 and 1,300 ms before and 27 and 2,919 after, in the order of their steal time.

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
