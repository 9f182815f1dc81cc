# A resync beside a writer that is faster than the link

## Problem

With 64 MiB to copy over 30 MB/s, beside a closed-loop writer of new blocks, 1.4 GiB was copied after 50 s and 0.7 GiB remained. No commit waits for a
joiner, and writes ahead of the cursor are not even forwarded, so nothing slowed the writer. The only brake stopped all commits of the shard.

## Design

The time from sending a message to its durability on the joiner drives one more `RateController`. Its rate goes to the hosts in the commit notices, and
its window limits the copy. Each new block entitles the copy to two, so the writer's own rate fills the queue that then slows it.

Charging overwrites ahead of the cursor in the same way was not built. They add at most the live size, and it would make the fleet's busiest disks wait for a copy that ends anyway.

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

## What remains

The lowest grant is 1 MB/s for each disk, and direct writes have none. A link that cannot carry even that still ends in commits at the joiner's rate (K58).
