# Where lock masters live, and what a lock record is

## Problem

64 hosts hold about 2 million locks. A dead host must not stall the others (S2), and it must be
fenced before any of its locks is handed on. The place of the lock masters decides how much state
moves when a node dies, and how many messages a cache miss costs.

## Options

Only the third was built. The figures of the first two are counts derived from their protocols, for
the fleet job, and not measurements.

| | On the hosts, as in the Linux DLM | A separate lock service | **On the shard primaries** |
|---|---|---|---|
| Lock records that move when a host dies | 1/64 of all, about 29,000; every survivor resends, behind barriers | none | none |
| When a target dies | none | none | half of all, about 950,000 |
| Round trips of a read without a lock | directory, master, target: 3 | 2 | 1: the grant carries the data |
| Connections | 64 x 63 / 2 = 2,016, besides those to the targets | 64, besides those | none besides those |
| Who knows that a host is fenced before a grant | every master must learn it from every target | the service must learn it from every target | the same thread |
| Operations on a hot block without moving its lock | impossible without a data path between hosts | impossible | direct mode |
| A paused host | stops the locks that it masters, for everyone | stops only its own | stops only its own |

The last row decided it: with masters on hosts, a 30 s pause of one hypervisor (S3) stalls 1/64 of
every other host's lock traffic until it is fenced, and so forces an early fence even if nobody needs
its data. The price is the reclaim after a target failover, which docs/failures.md measures.

## Interval trees or masks

The design speaks of block ranges that are widened and split. An interval map per shard was the first
plan. It was dropped on paper for a pair of 256-bit masks per host and extent, because every request
is already split at extents by the extent map:

- Splitting and merging become bit operations, and a lookup is one hash probe.
- A sparse working set costs the same either way: the fleet has 1.1 written blocks per extent, so
  widening beyond the extent would only help if a disk's extents were adjacent, and they are not.
- A whole-extent lock is reclaimed in 8 bytes.

The cost is 104 bytes per record on the master, and one record per MiB of a sequentially read disk.

## Two rights instead of one mode

With one mode per block, a voluntary release can cross a widened grant: the host ends up believing
that it holds a block that the master has just recorded as released. Sequence numbers on grants would
detect that. It disappears if "may read" and "may write" are separate bits that only the master sets
and only the host clears, and each message carries a difference. The host's rights are then a subset of
the master's record at every instant, whatever crosses, and a reclaim is simply the host's masks.

## Direct mode as a hint

The first plan made direct mode a lock mode that the master grants and recalls. Instead a direct
operation is a waiter in the lock queue that executes where a lock would be granted. It is then
correct whatever the host believes, so leaving direct mode needs no callback and a failover recovers
nothing. Atomic operations and writes without space credit got the same path for free.

## A wrong guess: per-disk windows are enough

Each disk's flush had its own 1 MiB window, so that it never queues behind another's. With 2,400
disks that bounds the targets' backlog at 2.4 GiB, and the first overloaded run reached it: a target
grew to 4.3 GiB, stalled in page faults and was failed over. Since flushes share one window per shard
while commits take more than 20 ms, the same overload leaves the largest target at 0.8 to 1.0 GiB.
