# Operations outside the main job, and growth

"Busy" figures come from the 32-core development machine at a load average of 40 to 60, three
alternating runs of each version unless stated. The current figures are in
docs/performance-scale.md.

## What was worst

`bench/time_operations.py` times everything that the fleet job does not. Its first run never ended:
deleting 24,000 disks would have taken four minutes.

| change | before | after | machine |
|---|---|---|---|
| `disk delete`: one request, 64 deletions at a time | 600 disks: 3.6, 3.7, 3.9 s | 0.12, 0.28, 0.44 s | busy |
| read-ahead, 4 KiB at depth 1 | 5, 8, 10 MB/s | 67, 109, 123 MB/s | busy |
| read-ahead, 128 KiB at depth 1 | 92, 114, 137 MB/s | 260, 291, 349 MB/s | busy |
| `copy_bytes()`, 1 MiB reads at depth 8 | 315 to 342 MB/s | 302 to 336 MB/s: no measurable gain | busy |
| `host.writeback_window` 4M instead of 1M (not adopted) | 351 and 389 MB/s | 408 and 501 MB/s | idle, one run |

The two builds also differ by the target's block cache and other changes. 1 MiB reads at depth 1,
where read-ahead does nothing, went from about 180 to about 270 MB/s. So about 1.5x of each
read-ahead row is not due to read-ahead.

- Deletion used to stop at the first open disk. Keeping that order would need each batch to hold 64
  maintenance locks while it waits for more, which can deadlock with a second command. It now
  attempts every name, like `rm`.
- Read-ahead keeps no state per stream: a miss after a run of cached blocks is sequential. It uses
  only locks that the host holds, because a speculative lock request could call another host back,
  or get a silent one fenced. It therefore ends at the extent.
- `std::ranges::copy` of bytes compiles to a loop of 16-byte moves with libstdc++ 12. Such copies
  were 8% of the samples of a sequential write. `memmove()` stays, although the noise hid any gain.
- The window was my first guess for the low write rate of one disk. It gives 16% to 29%, and puts
  four times as much ahead of every other disk's flush, so the default stays.

## Restart of a large store

No machine here holds 8 TiB, and a small store says little, because its index fits in the CPU cache.
`fencevol-restart-bench` writes a real checkpoint stream for a synthetic index into a sparse file.
I expected reading and page faults to dominate. In fact 58% of the time went to cache misses on the
single-block changes between the snapshots, at about 500 ns each.

| 512 GiB live, late in a sweep, busy | stream read | open |
|---|---|---|
| first version | 2,534 MiB | 19.3, 20.4, 20.8 s |
| + four reads in flight, in reused huge pages | 2,534 MiB | 14.4, 15.9, 17.7 s |
| + the stream begins where the current sweep has reached | 1,391 MiB | 7.7, 7.9, 9.1 s |
| + skip superseded changes, prefetch the rest, no cache lookup | 1,391 MiB | 2.4, 2.4, 2.6 s |

The three changes of the last row were not measured apart. None changes the format. What remains is
CPU time on one thread for each shard group. Building the full 8 TiB index did not finish in the
130 s that I gave it, so that figure is an extrapolation.

### With three groups, a log and segment headers

The benchmark now writes the segments' first blocks and a full log. A third of the samples at 2 TiB
were still the index's lookups and prefetches, which stalled on the prefetch instructions themselves.
I took that for TLB misses. `DeferredChanges` collects the changes for each range of 1,024 extents and
applies up to 512 together.

| 2 TiB live, busy, alternating | open | user time | system time |
|---|---|---|---|
| in stream order | 11.0, 11.8, 11.6 s | 18, 19, 19 s | 5 s |
| by range of extents | 11.6, 11.5, 10.7 s | 14, 13, 14 s | 7 s |

It saves an eighth of the processor time and none of the elapsed time. I had assumed that the threads
were still the limit, but the shared disk read only 0.45 to 0.8 GB/s during a recovery, and 1.1 GB/s
for fio. The stream cannot shrink much: a block's location and checksum, 8 bytes that hardly
compress, are three quarters of it. `glibc.malloc.hugetlb=1` did not change the user time.

Buffered writes of 8 KiB to 82,000 offsets of a sparse file ended in `ENOSPC` with 35 GB free,
probably through ext4's preallocation. The benchmark allocates each range and writes it directly.

## Work that grew faster than the host count

| found by | cause | before | after |
|---|---|---|---|
| reading the lock master; 1,024 simulated hosts | Each release compared every pending callback with every holder: cubic for one write to a block that all hosts cache. | 1.21 s of CPU | 0.065 s |
| 256 real hosts opening 10,000 disks | Every queued request scheduled its own scan of the queue, and a scan walks all holders for each reader. The catalog is one extent. | 39 s, or no answer in 60 s; targets excluded as silent (idle) | 4 s (busy) |
| reading the shard server | Each tick of a failover paired every host with every host that had not reclaimed. | not visible: a simulated failover is shorter than a tick | linear |

The simulator missed the second, because its hosts opened one disk, in turn. I also tried a flag in
the queue instead of a set of extents, together with skipping readers of blocks whose callback is
pending. That opened the disks in 2.5 s, but a fifth of the simulator's seeds then hung. I did not
find the cause and dropped it; the set alone passes the same seeds.

Still quadratic in total, though linear for each node: every open of a shared disk probes all of its
holders, and each host copies the view's host list at each change. A host's start costs 8 ms of CPU
in `LockClient::request_lock`, which is cubic in the 256 journal blocks that it pins in one extent.

## Checkpoints in step

On separate machines, at 20,000 ops/s, the median saved write was 6 ms and the p99 107 ms. The
timeline had a stall of 100 to 530 ms every 5 s. All hosts had started their journal's checkpoint
timer with the load, so all wrote their map blocks at once: about 20 MB through one replication
connection of 47 MB/s. The delay is now random. In the run after the change the 5 s period is gone,
but the network was slower then (prefill 93 s instead of 59 s, with irregular stalls of up to 2.5 s),
so there is no figure for the gain.

## Comparing with Ceph

| option | verdict |
|---|---|
| fio's rbd and nbd engines | fio 3.33 sends too many flushes at depth above 1, and the project's workloads would have to be written twice. |
| `rbd-nbd` or `qemu-nbd` behind the NBD generator | An extra hop that QEMU on Ceph does not have. |
| A librbd back end for the generator | Chosen: the same requests, flushes and verification on both sides. It is a second program, so that `fencevol-bench` does not depend on librbd. |
