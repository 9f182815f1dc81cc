# K690: Quiet disks wait for 30 to 150 ms on an overloaded drive

Found by the measurements of the [fair scheduler](../fair-scheduler.md#work-conservation).

**Cause.** The rate limit keeps a queue of 20 ms and 256 blocks in each shard, whatever the drive's fixed cost for a batch.

**Fix, partial.** A fast drive gets a queue of 4 ms and 48 blocks. The p99 falls to about 18 ms, in the simulator and in memory. [commit-queue](../commit-queue.md) shows why 10 ms would cost more throughput than the tests allow.

**Test.** `Slowdown.ADiskWithALowLatencyKeepsAShortQueue` has 49 ms with the long queue. The two expected failures of `FairShare` remain.

**Cost.** Such a drive carries 2 to 5% less while it is overloaded, which lengthens the busiest disks' backlog.
