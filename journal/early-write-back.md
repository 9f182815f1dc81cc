# Starting a flush before it is requested

## Problem

One saved write took 0.44 to 0.64 ms, against a target of 0.45. Between the write's reply and the
flush's arrival lie two wake-ups, one of the client and one of the host, during which the block waits
in the cache.

## Options

| Option | Assessment |
|---|---|
| Send every write at once | Five times the messages in the fleet job, and no absorption of rewrites. Not built. |
| Predict a flush after any constant number of writes | The fleet job flushes after exactly every fifth write, so its headline would gain. A guest's file system has no such period, so the gain would belong to the generator. Not built. |
| **Predict a flush only where each of the last four covered one write** | A database's log and `O_DSYNC` behave so, and virtio-blk turns a guest's FUA into a write and a flush. A wrong prediction costs one message. |

The early flush is the ordinary one without a waiter, so it commits a first write's mapping too.

## Result

Median saved write of one client in ms, in three alternating runs on a noisy machine: 0.68, 0.85 and 0.63
before, and 0.65, 0.67 and 0.51 after. Other changes lay between the two commits too. The flush alone
took 0.59, 0.70 and 0.57 before, and 0.44, 0.46 and 0.43 after, so part of the gain is lost to a slower
write, whose reply now follows the send to the primary. A quiet machine then gave 0.45, 0.43 and 0.40.
