# Locks and the host cache

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

A host caches a block only under a lock and modifies it only under an exclusive lock. Each shard's
primary is its lock master. The messages are in `src/protocol/shard_messages.h`.

## Cache locks

A lock record belongs to one host and one extent (256 blocks), and holds two masks: the blocks that
the host may read and the blocks that it may write. The master only adds rights and the host only
removes them, so a grant and a release that cross on the network need no resolution.

The master stores, and a host reclaims, its records by region of 64 adjacent extents. A record that
covers a whole extent is two bits of its region, and any other takes 64 bytes more.

| Situation | Behaviour |
|---|---|
| Uncontended request | The grant is widened to every block of the extent that is free in that mode. It carries the data that the host asked for. Metadata grants are not widened. |
| Conflict | The holder gets a callback for the conflicting blocks. It commits them if they are dirty, then releases them, or downgrades them if the waiter only reads. It also returns the blocks of the extent that it has not cached. |
| Repeated conflicts in an extent | Grants are not widened, so hosts that use different blocks stop colliding. |
| Waiters | First in, first out among requests that conflict. Shared requests pass a waiter while one of its first callbacks has been unanswered for 20 ms. A callback to a host that has passed it lets nobody else pass. |
| Exclusive request for a metadata lock | While it has been unanswered for 20 ms, the host's other requests keep using the shared lock, or request it. The grant is kept until they have ended and the exclusive request has run. |
| Passive request | `disk list`, `disk info` and `check` call holders back, but make none awaited. They wait until a silent holder returns, or is fenced after `idle_fence_timeout`. The request becomes an ordinary one once another of its host waits for the same block. A scan of the catalog that waits so releases its lock against renames after 500 ms, and is repeated with four times that timeout. |
| Recently granted lock | A grant is always used at least once. If `host.max_hold_time` is set, the holder also keeps the lock while it stays in use, up to that long after the grant. |
| More than `host.max_locks` records | The least recently used are released, after the host's journal has been flushed. |
| The disk's last client, or its last writer, closes it | After 1 s the host releases the locks of the disk's extents and map, and drops their blocks, 64 extents at a time. A new writer cancels that, and so does a new reader of a disk that was only read. |
| Another host takes the disk over | The same, as soon as this host's clients are stale and their writes are committed. |
| Disk header | Released 20 to 40 ms after its last use, unless the host has a writer of the disk. |
| Host fenced | Its records stop counting at once, its waiters are served, and the memory is freed 256 regions at a time. |

A silent host therefore delays only the disks that it has open, or has closed within the last second. If it only reads a disk,
it delays that disk's writers, but no reader and no open by a reader. These still wait for it: an `attach` for writing,
a QEMU with `-incoming`, and an export of a shared disk.

## Direct mode

A data block enters direct mode at its third conflict, unless a whole 250 ms period passes without
one. The master then answers lock requests for it with a redirection, and hosts send reads and
byte-range writes to the primary. The primary applies them to an image in memory, logs one image
per block for all the writes of one loop iteration, and answers at commit. No host holds a lock on
the block, so there are no callbacks, and a host's death delays nobody.

A host combines its writes of one loop iteration to the same range into one request with the last
one's data, and answers all of them at that commit.
[performance-contention.md](../figures/contention.md) has the measured rates.

A block returns to cached mode after a period in which it was not both written and used by several
hosts, or in which its extent had more than 512 reads per write.

A direct operation is valid in any mode: it waits in the lock queue, and the master recalls whatever
conflicts with it. A host's idea of which blocks are direct is therefore only a hint, and is not
recovered after a failover. Atomic operations, and writes without space credit, are always direct.
So is `WriteIfAbsent`, which copies a block into a layer unless that layer already has it.
`ReadBlockMask` alone bypasses the queue: its host holds the blocks' lock, and caches the answer with it.

## Sessions and failover

A host has one connection per shard. Every message carries the host epoch and the shard epoch, and
the primary checks both before it handles the message. The host also keeps an idle connection to each
in-sync backup, so a new primary needs no TLS handshakes. If the primary acknowledges nothing for half of `fence_timeout`,
the host also tries a new connection every `heartbeat_interval`, and moves to the first that is established, so that
it does not wait for TCP's retransmission backoff. On each new session the host:

1. reclaims its cache locks, advisory locks and space credit, and lists its unanswered direct writes;
2. resends its uncommitted writes in order, then its unanswered reads and direct operations;
3. repeats its waiting lock requests, and sends new work.

I/O under a host's own locks resumes at that point. A new primary grants nothing, and runs no direct
operation, until every host of the view has reclaimed or has been fenced or stopped. Until then it
does not answer a resent direct operation either, because the old primary may still serve reads.

Cached writes use one sequence per host and shard, in which a data write takes one number for each block. Each direct operation occupies one of 1,023
slots. The log records the last sequence and result of each slot, so a resend takes effect once and
returns its first result.

The primary tells the monitors which hosts others wait for. It counts a waiter only once that has
held its lease for `fence_timeout`. A holder is reported as unresponsive after `fence_timeout`
without progress; a holder that waits for a commit or a grant from a primary that it can reach is
making progress, and so is one whose earlier messages are still arriving. A reclaim counts as
progress too, unless the host's pings have denied progress for `stall_timeout`.

### Reconnects

A host reconnects to a primary at once, and then after random delays that double from 2 ms up to a quarter of
`target_timeout`. The time that it allows for a handshake doubles from 1 s to 8 s. A new shard epoch resets both,
so they do not delay a failover. In a pair that has known 128 hosts or more, that limit is
multiplied by the number of hosts / 64, and by at most 10.

### Repeated resets

A path can deliver only small packets, so that every new session starts and then falls silent. A host therefore sends a ping of
10,000 bytes in the session after a silent one. If that falls silent too, the primary asks all hosts for such a ping. A host
that loses it in two sessions reports the primary as unreachable.

A new session repeats each unfinished message from its start, so resets on a slow link can keep a large
message from ever finishing. A host therefore halves its cached data writes whenever a session has not committed the first of them, down to one
block. Reads, direct operations and metadata writes are not split. The primary considers a host *stalled* if all of these hold:

- For `stall_timeout`, each of its sessions has ended before its resends had arrived, or has repeated
  the same read although the store had answered it. A session counts for at most an eighth of that time.
- None of those sessions has delivered a complete cached write, or released a lock.
- At least half of the hosts have kept one session for all that time. Otherwise the primary's link is
  at fault.
- The primary has served without interruption, in one shard epoch.

A stalled host's reclaims and incomplete resends are not progress. The primary sends it a `StallNotice`
(counter `shard.stalled_session`). Until it gets a reply, its pings to every primary then deny progress
while it owes a release or a probe answer. It is fenced only if another host waits for it.

| One reset a second, default timeouts | The waiter is served after |
|---|--:|
| It waits on the stalled shard, or on one whose connection is not reset | 18 s |
| It waits on another shard whose connection is reset too | 32 s |

The wait can last as long as the resets if they hit most hosts, if every session ends before the callback
or the commit notice reaches the holder, or if the large message belongs to a direct operation.
`fencevol locks` names the holder, and `fencevol host fence` ends the wait.

A holder whose sessions deliver nothing after their `Hello` is reported after `fence_timeout`, also if
the other hosts' connections are reset too.

## Cache and write-back

| Mechanism | Behaviour |
|---|---|
| Read-ahead | After 32 KiB of adjacent reads, or of adjacent small writes that are not aligned, the host prefetches up to 2 MiB ahead, for up to 4 streams of each connection. Its lock requests are passive; on a shared disk it uses only the locks that it holds. A shard has about 4 MiB in flight, and unused prefetched blocks take at most an eighth of a full cache. A failed prefetch fails no request. |
| Eviction | Segmented LRU, with 80% of `host.cache_size` for blocks that were used more than once. Blocks known to be zeros take one bit. Locks and the table of extents count toward the size, up to half of it. |
| Flush | Sends the dirty blocks of one disk in its [turns](#fair-scheduling), and waits for their commit. With nothing dirty it sends nothing. |
| Early write-back | Once four flushes of a client in a row have each covered exactly one write, its next write is sent at once, and the flush only waits for the commit. |
| Background write-back | Uses the turns of the block's disk. Starts for a block after `host.dirty_timeout`, and for all blocks above half of `host.dirty_limit`. |
| Throttling | Writers wait at `host.dirty_limit`. A disk with more than 1/32 of the limit dirty waits at 7/8 of it, which leaves room for its neighbours, until its own blocks have been written back. |

### Fair scheduling

When the targets' disks or a link cannot carry the load, the busiest disks wait, on whichever hosts they are. The backlog stays in the
hosts' caches, where rewrites of a block coalesce. The other disks wait only for a short queue, which keeps the batches large: about 50 ms
at a target's disk ([K690](../../docs/known-issues.md)). A load that can be carried has no limit, also with jitter or a short stall.

| Step | Behaviour |
|---|---|
| Grant | Each commit notice of a data shard grants a rate, which is the same for every disk. There is no limit until every commit of 300 ms has taken over twice the unloaded delay plus 40 ms. The primary then adjusts the rate so that its shortest commits take twice that delay plus 20 ms. Below that the limit rises until it ends. A queue of less than 1 MiB counts as short, whatever its delay. The lowest grant is 4 blocks per second. |
| Link | A host derives a second rate in the same way from the rest of the round trip, with 10 and 1.5 ms, and at least 1 MB/s. It uses the lower one. |
| Turns | A disk sends up to 256 KiB in a turn, and may exceed the rate by a burst of 250 ms, between 64 and 512 KiB. The disk that has used the least goes first. |
| Window | A disk with writes in flight waits while its host has `host.writeback_window` in flight to the shard. Any other disk waits at twice that. |
| Overdue flush | A disk whose oldest flush has waited for 10 s gets at least 1 MB/s while its host has under 16 blocks in flight to the shard, and from 20 s on always. |
| Higher latency | On a link, a delay that the lowest grant has not reduced for 200 ms becomes the unloaded delay. A limit that lasts checks this again every 10 s. |
| No limit | Recalled blocks have a window of their own. The metadata shard, and so the journal, has no rate. Reads, trims and direct writes are not scheduled. |
| Direct reads | A host has one request in flight for each range. Further reads of that range share the next one. |

A [resync](replication.md#resync) lowers the grant to what its target can follow, and its copy obeys that grant too. Scrub and compaction pace themselves, and the busiest disks yield to the delay that they cause.

### A disk that floods its host

A disk floods while it writes more than 16,000 blocks per second, after a burst of 2,000. A neighbour is
another disk of the host that has read or written in the last second, and does not flood.

| Resource | Rule |
|---|---|
| Cache | A flood's new blocks are evicted first unless they are read, and its rewrites do not protect a block. |
| Dirty limit | With a neighbour and a full cache, disks with much dirty data wait at 1/4 of the limit, and write-back starts at 1/8. |

## Space credit

A host dirties a data block only against credit from the shard's primary. Live blocks, uncommitted
blocks and credit together stay within the shard's [quota](replication.md#quotas), which every in-sync
target has durably set aside. Write-back therefore cannot fail for lack of space, also after a failover
or a power cut. The primary checks each cached write against the quota before it appends it, and
closes the session of a host that exceeds it. A new primary grants no credit until every host has
reclaimed.

When space is scarce, at the latest in the last 2 MiB of a store, the primary recalls credit: hosts return what is unused, write their dirty blocks
back, and write through. A write that needs new blocks fails with `ENOSPC` once the stores have
refused a higher quota in six ticks of 50 ms; overwrites and discards still
succeed. A tick does not count while the quotas exceed the stored blocks by over 1 MiB for each shard. The write then waits: for the
write-back, the fence of a silent host with credit, a shard that is not served, or the second copy under `min_copies = 2`.

Metadata needs no credit, but a host asks the metadata shard's primary before it first writes a disk
header, or a block of a map, bitmap, reservation or stamps. The primary agrees once every in-sync target has set the space aside, and the
space stays set aside until the block is stored, also by a replay of the host's journal after a
failover. If the metadata reserve and the unassigned space are used up, creating the disk or mapping
the extent fails with `ENOSPC`. Journals (up to 2 MiB per host),
client records and catalog pages are never refused. The journals of all hosts together therefore take at most a sixteenth of the smaller store's capacity.
A joiner accepts such blocks in half of its spare tenth. If its store is at least as large as the source's, it accepts as many as the source holds, up to the whole tenth.
