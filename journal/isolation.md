# The tail beside a flood, during a resync, and under overload

Other work kept the 32 cores at a load average of 10 to 60 throughout, so the clusters ran under
`chrt -r 1` with their stores on tmpfs. Single runs still differ by a factor of two. The times compare
versions, and are no figures of the product.

## A disk that floods its host

`fencevol-bench flood --duration 3 --flood-disk-size 512M`, with 256 MiB of cache. The neighbours'
saved write had a p99 of 1.8 to 4.9 ms without the flood, and of 18 in one run.

| Flood | Before: saved write p99, ms | Write p50 | Flood, MB/s | After: p99 | Write p50 | Flood |
|---|---|---|---|---|---|---|
| 1 MiB | 9.5, 8.5 | 0.67, 0.59 | 364, 459 | 4.0, 10.2, 3.0 | 0.19, 0.22, 0.18 | 192, 165, 205 |
| 1 MiB, each flushed | 11.0, 13.2 | 0.41, 0.25 | 223, 346 | 7.5, 5.0 | 0.21, 0.21 | 156, 167 |
| 4 KiB | 16.5, 14.8 | 0.72, 0.98 | 389, 262 | 2.7, 3.7 | 0.21, 0.23 | 159, 150 |
| 4 KiB, each flushed | 13.0, 8.6, 12.7 | 0.26, 0.29, 0.31 | 105, 129, 93 | 3.1, 4.3, 3.8 | 0.19, 0.25, 0.21 | 97, 77, 95 |

A first round, while the machine was busiest, had 19, 12, 29 and 16 ms before, and 9.8, 9.1, 8.7 and 15
after. One more run of the last row had 4.0 ms before.

| Where a neighbour could wait | Found | Change |
|---|---|---|
| Dirty limit | Heavy writers already waited earlier, in their own queue | None |
| Window, connection, log | It followed up to 2 MiB of the flood on the shard | `host.flood_window` |
| Event loop | The flood saturated the host's thread: a plain write took up to 1 ms | None of its own: the small window slows the flood to 0.6 cores |
| Cache | The flood evicted the blocks that were used once, its rewrites became protected, and its dirty blocks took 44% | Evicted first, never promoted by a write, and a quarter of the dirty limit |

The window is the trade-off. These runs differ only in it, so the last column shows the cache's changes alone:

| Saved write p50 in ms; flood in MB/s | 128 KiB | 256 KiB | 1 MiB |
|---|---|---|---|
| 1 MiB | 0.91; 165 | 1.20; 157 | 1.45; 446 |
| 1 MiB, each flushed | 1.27; 156 | 1.56; 156 | 2.38; 257 |
| 4 KiB | 0.97; 150 | 1.30; 147 | 2.83; 216 |

I expected six windows and so no loss of throughput. The flood halved, because this disk's extents are
all on one shard. So the small window applies only while a neighbour is in use.

The dirty limit falls only while the cache is full: until then the flood evicts nothing, and a disk may
hold the 2 GiB of S3. Each of the cache's three rules, removed alone, fails
`Flood.ANeighbourKeepsItsCachedBlocks`.

What remains is the start. In one run the p99 of each 0.2 s was 6.3 ms in the first, and 1.1 to 2.7
afterwards. A flood is detected after 8 MiB, and a growing cache takes page faults. Splitting a request of
1 MiB over several iterations of the loop was not tried.

These runs had a threshold of 4,000 blocks per second. It was then raised to 16,000: if the fleet's
traffic followed Zipf 0.9 over the disks, its busiest disk would write about 8,000, and 32 blocks for
each commit would build a backlog whenever commits took 4 ms. Every flood above is faster than the new
threshold, also while it is throttled.

The simulator's workloads are too slow to be a flood. With the threshold lowered to 50 blocks per second
and a window of 2 blocks, 2,000 seeds passed, and 1,912 of them used the small window.

## Resync

The scenario `resync` with 8 hosts, 300 disks, a working set of 768 MiB, stores of 3 GiB and target
caches of 256 MiB, at 25,000 ops/s. I expected the copy's pacing to be at fault. The timeline showed
otherwise: the p99 was 3.5 ms while all shards copied, and rose to 15 ms once the first were in sync. It
also stayed high after the resync.

The restarted target was filling its cache. In this virtual machine the first access to a huge page takes
0.12 ms if the hypervisor has backed it, and otherwise 6 to 9 ms, on the thread that commits.

| Who touches a huge page first | p99 during the resync, ms | Afterwards | Largest target, MiB |
|---|---|---|---|
| The data thread | 6.9, 7.8, 7.3 | 5.3, 6.1, 8.7 | 618 to 682 |
| `std::async` for each page, alternating with the above | 2.3, 4.4, 2.1 | 2.3, 1.9, 2.2 | 824 to 959, presumably from the threads' heap arenas |
| **One thread for each cache, in one mapping** | 4.1, 2.5, 2.2 | 1.4, 1.9, 1.5 | 646 to 684 |

The p99 before the fault was 1.3 to 2.5 ms. At 50,000 ops/s one pair of runs had 2.3 before the change and
2.9 after it; the stall depends on which pages the kernel hands out. About half of the phase is the
target's start, and the worst 0.1 s still had 3 to 8 ms. The pacing was not changed.

## Memory under overload

8 hosts with 64 MiB of cache, targets with 256 MiB of cache and stores of 2 GiB, 300 disks, and an offered
1,000,000 ops/s. No run fenced or excluded a node.

| Run | Achieved ops/s | Largest host in MiB: first sample; last; peak | Largest target |
|---|---|---|---|
| On the disk, with flushes, 40 s | 191,000 | 112; 112; 112 | 448; 470; 470 |
| tmpfs, no flushes, 240 s | 319,000 | 114; 120; 125 | 457; 483; 489 |
| The same without first writes, 320 s | 474,000 | 114; 127; 128 | 466; 488; 502 |
| The same, 272 s | 353,000 | 113; 123; 127 | 471; 493; 517 |

A target's resident size still rose by 2 MiB in 40 s at the end of the third run, which could have been a
leak. So the fourth sampled `mallinfo2()`. The least allocated size of each 30 s had no trend after the
first minute: 78 to 84 MiB on the hosts, and 139 to 160 on the targets, whose cache is not in the heap.
