# A resync beside a writer that is faster than the link

## Problem

With 64 MiB to copy over 30 MB/s, beside a closed-loop writer of new blocks, 1.4 GiB was copied after 50 s and 0.7 GiB remained. No commit waits for a
joiner, and writes ahead of the cursor are not even forwarded, so nothing slowed the writer. The only brake stopped all commits of the shard.

## Design

The time from sending a message to its durability on the joiner drives one more `RateController`. Its rate goes to the hosts in the commit notices, and
its window limits the copy. Each new block entitles the copy to two, so the writer's own rate fills the queue that then slows it.

Charging overwrites ahead of the cursor in the same way was not built. They add at most the live size, and it would make the fleet's busiest disks wait for a copy that ends anyway.
That bound was too weak: [K986](bugs/K986-writer-of-mapped-blocks-outruns-a-resync.md) charges those that add to the copy.

## Measured

`ResyncBesideABulkWriter`, in the simulator: 32 MiB to copy, and a writer of 500 MB/s that obeys the grant. Each cell has the time until the joiner is in sync,
and the longest commit. The runs are deterministic.

| Link, MB/s | Writes | The controller alone | With the limit from the queue's length |
|--:|---|---|---|
| 10 | New blocks | Not in sync after 368 MiB of writes | 4.6 s; 1 ms |
| 10 | Overwrites | 11.4 s; 1,310 ms | 5.3 s; 1 ms |
| 30 | New blocks | 2.3 s; 19 ms | 1.7 s; 1 ms |
| 30 | Overwrites | 2.8 s; 1 ms, after a suspension of the copy | 2.2 s; 9 ms |
| 125 | New blocks | 0.53 s; 1 ms | 0.45 s; 1 ms |
| 125 | Overwrites | 0.54 s; 1 ms | 0.83 s; 1 ms |

The copy alone needs 3.4, 1.1 and 0.27 s on these links. The writer gets 22 to 46% of the link.

I expected the controller to suffice. But it sees a queue only when that has drained, and by then the writer had queued seconds of the link. The copy was
suspended for lagging, which freed the writer again. The grant now also falls with the queue's length divided by the delivery rate.

## A link below the lowest grant

Four closed-loop writers shared a link of 1.5 MiB/s, with 4 MiB to copy, on real processes. I expected a resync that never ends. It ended after 8 s, and every saved write then waited for 43 s:
the writers had queued 64 MiB before any limit applied, and commits began to wait for a joiner that had all of that still ahead.

| Change | Effect, one run each |
|---|---|
| The queue is limited to what the joiner writes in two timeouts, and at least 16 MiB. The copy ends only behind a short backlog. The lowest grant is 16 KB/s instead of 1 MB/s | Overwrites: failed back after 13 s instead of 47 to 55. New blocks: not after 120 s |
| A copy that is suspended only for its own backlog keeps the grant | New blocks: 17 s, with a pause of 100 ms between each writer's requests. The suspension had freed the writers |
| A fail-back that is due grants the lowest rate until the log is short, and pauses only then | The shard moves during a write of 32 MiB. Reads and lock grants no longer stop for an attempt that cannot succeed |

The last one is the third design for the fail-back, after the two of [K58](bugs/K58-resync-stalls-and-restarts.md). The writes that it delays would have waited behind that log anyway.
A lower bound of 4 MiB for the queue suspended the copy to a joiner whose drive had a latency of 500 ms, so it was raised.

## What remains

Direct writes have no grant, and a flush that has waited for 10 s gets 1 MB/s. If those exceed the link, commits wait at the joiner's rate.
