# The variants of the fleet

## Problem

With the stores in memory, `fleet-database` had a saved-write p99 of 906 ms, `fleet-bursts` 822 and `fleet-misaligned` 9,300. In the first two, all but the busiest disks had 11 and 94.

## Method

All runs were on 4 or 8 cores of a machine with a load average of 50 to 100 and up to 9 cores of steal time, so tails mean little. A cluster with one shard group
at `--scale 3` gives each data thread its full-size load. `target.poll_time` was 0, so that CPU time is work. The sections from [At full size](#at-full-size) on are later.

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

## At full size

One run each on a quiet machine of 32 AMD EPYC cores, in memory, with 16 s of warm-up and 15 s of measurement. The commit was `cf7d14c0` with the nine changes from `a299f9d8` to `6723e518`.

| Workload | Saved write p50; p99, ms | Of quiet disks, p99 | Cores of hosts + targets | Steal |
|---|---|---|---|---|
| `fleet-cold-reads` | 1.8; 6.2 | 6.1 | 12.2 + 6.3 | 0.04 |
| `fleet-mixed-sizes` | 1.3; 7.6 | 8.2 | 2.9 + 5.3 | 0.01 |
| `fleet-evacuation` | 1.1; 5.05 | 5.1 | 9.1 + 6.0 | 0.15 |
| `fleet-database` | 3.1; 10.9 | 10.7 | 12.1 + 6.6 | 0.12 |
| The same with 4 groups and 8 shards | 1.8; 8.0 | 8.8 | 11.9 + 8.1 | 0.33 |
| `fleet-boot` | 1.1; 15.4 | 17.8 | 4.7 + 5.6 | 0.03 |
| `fleet-bursts` | 1.8; 759 | 225 | 9.9 + 6.1 | 0.17 |
| `fleet-misaligned` | 74; 19,300 | 447 | 10.3 + 6.4 | 0.25 |
| The same with 6 groups | 60; 10,600 | 289 | 10.5 + 6.4 | 0.08 |

The boot's p99 is 87 and 22 ms in its first two seconds, while 2,400 opens take 1.35 s, and 2.1 to 3.2 ms afterwards. The evacuation's is 13 ms in its own second, and 2.5 to 4.8 in the others.
Profiles of the boot and of `fleet-cold-reads` at `--scale 8` are flat: no function of ours has 2% of a host or a target.

### The threads were not the limit of misaligned writes

I had taken the backlog for the data threads' processor time. But twelve threads used the same 6.4 cores as six, although an idle one polls, and a flush took 34 and 36 ms at p50. So they slept on
something that they share, and the candidate was [the inode lock](#one-lock-for-a-store-on-tmpfs): a backlog makes batches large, a large batch goes to a worker thread, and that can lose its CPU while it holds the lock.

| Design | Result |
|---|---|
| Log batches of any size are written inline, with 4 groups | `fleet-misaligned` has no backlog: p50 3.9 ms and p99 232, in one run of 10 s with a steal of 0.55 |
| Writes through a mapping, which takes no inode lock (`699f67f5`, reverted) | Not measured at full size. At `--scale 16`, where nobody waits for the lock, the targets took 69.3 and 68.8 us against 70.0 and 67.4 |

The second copies with `process_vm_writev`, because `memcpy` could raise SIGBUS, and a SIGKILL could tear a sector. In a separate program, three threads wrote 3,600 MB/s with `pwrite`, 7,300 with that call and 13,600 with `memcpy`.
It is the next thing to measure for `fleet-misaligned` and `fleet-bursts`. Neither design gains anything for a store on a disk.

## Single disks

Figures are processor time, on four cores of a busy machine with `target.poll_time` 0. The versions of a row ran at the same time, except for the export, the import's copies and the settings.

| Change | Measure | Before | After |
|---|---|---|---|
| A long stream's blocks are evicted first, so their buffers are reused from the processor's cache | `sequential-reads`, host's us for each MiB | 1,417, 1,356 | 1,157, 1,141 |
| No zeroing record for an extent that the grant reports as empty | `first-writes`, host's + targets' us | 27.8 + 48.5, 27.5 + 49.3 | 24.7 + 43.5, 24.3 + 41.6 |
| That, and a first write ends while it is parsed | The same | 26.5 + 45.7, 26.6 + 45.7 | 24.1 + 41.6, 23.1 + 40.4 |
| An export reads a range again only if its lock was released or used for a write | 1 GiB: host's seconds | 4.23, 4.05, 3.82 | 2.52, 2.61, 2.47 |
| | Elapsed seconds | 5.6, 5.4, 4.0 | 3.8, 3.0, 2.7 |
| An import reuses its buffers, and the host writes from the message | 1 GiB: command's + host's seconds | 2.22 + 2.66, 2.11 + 2.61, 1.98 + 2.37 | 1.79 + 2.61, 1.72 + 2.55, 1.70 + 2.25 |
| An import's workers wait for a flush after 1 MiB, not 16, so it has 12 MiB of dirty data | 1 GiB: host's seconds | 2.26, 2.29, 2.27 | 2.15, 2.12, 2.16 |
| Reverted: a stream's queue is compacted before a large message has arrived (`a299f9d8`) | `sequential-writes`, host's us for each MiB | 1,951, 2,090 | 1,910, 2,099 |
| Reverted: that, and write operations of 128 KiB (`6a26b4a0`) | The same | 1,951, 2,090 | 1,951, 2,064 |
| The second alone | `fleet-mixed-sizes --scale 16`, p99 in ms | 11.1, 10.0, 12.1 | 11.7, 9.0, 12.3 |
| Not chosen: `host.writeback_window` of 4 MiB | `sequential-writes`, MB/s; host's us | 230, 244; 1,878, 1,868 | 292, 297; 1,888, 1,858 |
| Not chosen: that, and a `host.dirty_limit` of 4 MiB, which keeps dirty blocks in the processor's cache | The same | The same | 299, 413; 1,690, 1,669 |

The larger window delays the shard's other disks, and the small limit absorbs no burst. On the quiet machine, windows of 1, 2, 4 and 8 MiB gave 383, 438, 401 and 277 MB/s, with the host's thread 80 to 90% busy in the first three.
Those four clusters ran at once. That may be why 383 MB/s and 40,000 first writes per second are below the 477 and 51,000 of `4f05f45a`, which ran alone; the pairs above show no regression.

The export's shortcut applies to disks without layers, and to their first 24 GiB of data. It relies on what keeps a cached block valid, so a small disk's second read, which the cache answered, was no stronger.

**Wrong guesses.** A profile gave the two reverted copies 5% of the host and 8% of the primary. Without them the time did not fall, probably because the next copy then takes the same cache misses.
I also expected the zeroing record to be a third of a first write; it was a ninth. Imports in pieces of 256 KiB were dropped unmeasured, because tests of a changing source count its reads.

**Rooflines.** For each MiB of a sequential write, the host's kernel work, AES and the crash log's copy take about 0.8 of 1.9 ms here, so 1,000 MB/s leave 0.2 ms for five more copies. A read's kernel work and AES take 0.55 ms, and 1,400 MB/s allow 0.75.
A block of a sequential write already costs the host 7.4 us, and 150,000 writes per second allow 6.7. All four goals probably need a second thread on the host, or a crash log that is the cache's own memory. Neither was built.

## The rows and their designs

A miss counts within 1.3 times the floor, or after two designs for its bottleneck were built and measured. No row is within that factor.

| Row; goal | Now | Bottleneck | Designs, with their figures above or behind the link | Two measured |
|---|---|---|---|---|
| Misaligned; 5 ms | 232 ms | The tmpfs inode lock; two blocks for each write | Inline writes; [a background read; a merge on the primary](host-data-path.md#partial-writes); the mapping, unmeasured | For the partial writes; not for the lock |
| Bursts; 5 ms | 759 ms, before the inline writes | As the fleet at 300,000 ops/s | [A fourth thread](target-data-path.md#more-threads); inline writes | On that fleet, not on this workload |
| Database; 5 ms | 8.0 to 10.9 ms | A reply and a record for each write | Shared records; a fourth thread | Yes |
| Boot; 5 ms | 15 ms over 15 s | The opens of the first second | None | No |
| Evacuation; 5 ms | 5.05 ms over 15 s | One host's thread, for a second | None | No |
| Mixed sizes; 3 ms | 7.6 ms | The copies of 1 MiB | Immediate write-back; operations of 128 KiB | Yes |
| Cold reads; 3 ms | 6.2 ms | A reply for each read | None | No |
| Sequential writes; 1,000 MB/s | 383 | The host's thread | Operations of 128 KiB; early compaction; a larger window with a small dirty limit | Yes |
| Sequential reads; 1,400 MB/s | 828 | The host's thread | [Prefetch](host-data-path.md#one-disk); eviction after use | Yes |
| Misaligned writes; 150,000/s | 29,000 | Two reads and two blocks for each write | A background read; a merge on the primary | Yes |
| First writes; 150,000/s | 40,000 | A lock and a journal record for each extent | [Overlapping refills](host-data-path.md#one-disk); no zeroing record | Yes |
| Import; 800 MB/s | About 400 | The host's thread | Fewer copies; less dirty data | Yes |
| Export; 600 MB/s | About 400, before the shortcut | The second read | [The host computes its digest](host-data-path.md#one-disk); no second read | Yes |
| Hot blocks; 20 times Ceph | 9.3 | A reply to each of 64 hosts | [Offloaded sends; write intents](hot-blocks.md#making-direct-mode-fast) | Yes |

A partial write still waits for its read. Without that wait, a block that no replica can read would lose an acknowledged write instead of failing it, unless the store logs sectors.
A disk's locks are released in the background, 64 at a time, but its next host still requests each one.
