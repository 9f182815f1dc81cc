# The knee of each variant of the fleet

## Method

The machine was shared, with a load average of 50 to 170, so no latency here means anything, and **the knees are calculated from counts and processor time, not measured at full size**. All stores were in memory, and `target.poll_time` was 0.
Each figure is one run. Counts are from `--scale 8` at the job's rate. Processor time is from a quarter of the cluster (`--scale 4`, one shard group) at 2.7 times its rate, where batches are large, as they are near a knee.

An operation is 4 KiB of the offered traffic, and bytes are those of both targets.

| Variant | Data + metadata; compaction, KB | TCP segments | Blocks read | Knee on the drive | Of 4 data threads | Of 16 CPUs for hosts |
|---|---|--:|--:|--:|--:|--:|
| `fleet` | 5.8; 1.8 | 0.8 | 0.005 | **178,000** | 650,000 | 650,000 |
| `fleet-misaligned` | 11.3; 4.5 | 1.3 | 0.35 | **85,000** | 330,000 | 600,000 |
| `fleet-bursts`, between its bursts | 5.5; 1.5 | 0.7 | 0.05 | **96,000** | 325,000 | 325,000 |
| `fleet-database` | 6.8; 1.9 | 2.3 | 0.10 | **155,000** | 580,000 | 570,000 |
| `fleet-mixed-sizes` | 6.4; 1.0 | 0.5 | 0.08 | **182,000** | 600,000 | 1,200,000 |
| `fleet-boot` | 1.9; 0 | 0.6 | 0.56 | 710,000 by its writes | 960,000 | 940,000 |
| `fleet-cold-reads` | 1.1; 0 | 1.4 | 0.85 | By its reads | 700,000 | 490,000 |

The drive's knee is [its 1,350 MB/s](time-table.md) divided by those bytes. It is an upper bound, because it omits each batch's three extra blocks. At that drive's 8 us for each read, `fleet-cold-reads` would have its knee near
147,000 if no read hit a target's cache. The last two columns are where the processors saturate; the whole machine is [full at about 300,000](roofline.md), with the generator.

## What stands in the way

- **On this drive, `fleet-misaligned` and `fleet-bursts` are beyond their knees at 150,000 ops/s, whatever hosts do.** A misaligned write changes two blocks, and a store of whole blocks must write both: two plain copies are 1,720 MB/s.
  A burst has the same rate. Only a store that logs sectors would help the first, and nothing helps the second but a faster drive. In memory, both have half of the fleet's headroom; their quarter clusters had no backlog at the job's rate.
- **The read before a partial write is not the limit of random writes.** It is [at most 6% of the targets' time](fleet-variants.md#partial-writes-without-a-read). It was the limit of sequential ones, which [is fixed](needless-reads.md).
- **`fleet-database`** had 0.71 log writes for each operation where the fleet has 0.25, and 15.6 KB in its logs where the fleet has 8.9. That falls as the drive gets busy, because batches then grow.
- **The hosts send little that is needless.** 700 writes become 686 blocks. A background write-back already shares the message and the record of a flush. Of 0.76 segments for each operation, the flushes need 0.56, and by calculation the shared disk 0.10, and pings and
  heartbeats 0.06. [Metadata](metadata-writes.md) was 4% of the bytes, and is now 3%.
- **One disk** is limited by its host's thread: 1.3 ms for each MiB of sequential writes, and 20 us for a first write. Copies have 16% and 7% of that, and no other function has over 7%. The goals allow 1.0 ms and 6.7 us.

## The shared disk's bytes

32 hosts sent 4,500 ops/s to the 64 shared blocks, and nothing else. All links together carried 7,630 bytes for each operation. The data is 6,860 of them: each write to the primary and to the backup, and each read back. The rest
is the headers of 4.4 TCP segments and messages, with the idle cluster's pings and heartbeats. No lock moved. So a shared block costs a link no more than a private one, except that its reads have no cache.
Its pair [fills first](equal-pairs.md) because it gets 3% of every pair's traffic, which only `pair balance` offsets. Nothing was changed. Sending overwritten writes without their data [was tried](hot-blocks.md#making-direct-mode-fast).

At an eighth of that rate, about 9 ops/s for each block, blocks keep leaving direct mode, since 250 ms often pass without a write or a second host. That costs a recall for every third shared operation, but no data. A longer period would also keep a block
direct that one host uses heavily and another reads once a second, so it was left.
