# One rate for each disk

## Problem

The write-back had four windows, a rule for commits older than 20 ms, and a smaller window for a flooding disk. They bounded
each host's bytes in flight, so an overload was shared equally among hosts and became a queue in the targets' logs, where every disk
waited. On a disk that carried too little, the median saved write took 0.2 to 17 s. The flood window also slowed a bulk writer 4.3 times
beside a disk that read twice a second.

## Options

| Option | Assessment |
|---|---|
| A fair queue of disks on the primary | Not built. The data has then crossed the link, and takes the target's memory. A host's records commit in order, so the primary cannot let one disk's pass another's |
| A window for each host, granted by the primary | Not built. It is fair among hosts, so the quiet disks of a host with a busy one still wait |
| **One rate that every disk is granted** | Chosen. Disks below it never wait, so the shares are max-min fair across hosts, and the primary needs no state for each disk |

The primary derives the rate from its commit delay, and the host derives a second one from the rest of the round trip. While the delay is
below its target there is no limit, and a flush is sent within its call, as before.

A standing queue hides the unloaded delay, so a controller that limits the rate drains its queue every 2 s. The link's allowance was first 2 ms.
The quiet disks' p99 on an overloaded link was then 10.2 ms in `FairShare.OnlyTheBusiestDisksWaitForAnOverloadedLink`; with 1.5 ms it is below 10.

Direct reads are not scheduled. A deep queue of reads of one hot block filled the primary's thread, so reads of one range now share a request.

## The first controller

The two paragraphs above on probes and delays describe `RateController`, which now serves only the resync.


`bench/measure_overload.py --disk-rate N --warmup 6 --lead-time 3 DIR --scale 16 --workload fleet --duration 8`: 9,400 ops/s with the stores in memory, and a limit on
each target's disk. These are single runs at a load average above 100 on 32 cores, so only large differences count. Each cell has the saved write's p99 in ms,
first of all but the busiest 1% of disks and then of all, and the achieved ops/s.

| Disk, MB/s | Windows | First controller | With a tolerance for a varying delay |
|--:|---|---|---|
| 38 | 1,166; 4,295; 9,000 | 830; 5,838; 8,770 | |
| 45 | 583; 998; 9,360 | 47; 6,107; 8,340 | 62; 2,651; 9,660 |
| 55 | 48; 57; 9,310 | 41; 2,886; 8,820 | 33; 1,460; 9,400 |

At 38 MB/s the other disks alone probably overload the disk, because a small batch has several blocks of overhead. The goal of 10 ms is met only in the simulator (`FairShare`).

**That controller was not work-conserving.** At 55 MB/s the windows carried the whole load at 57 ms, and the scheduler gave the busiest disks a backlog. Short commits mean small
batches, which cost more for each block. On the machine's shared disk, at an eighth of the fleet, concurrent runs had a p99 of 231 ms with the windows and 1,787 with the
scheduler, and 201 and 46 for the other disks. A second pair had 2,282 and 2,550. In memory, hosts and targets used 0.6 and 1.3 cores with either.

The last column limits the rate only after 32 slow rounds, and takes the mean delay of a probe for the unloaded one. It is the commit "Limit the rate only after a lasting
delay, and aim above the mean delay", which the next one reverts. It let a queue build up that its first probe then took for latency: the quiet disks had 96 ms on the simulated
link, and 10.4 on the disk. Variants with a lower target lost the gain again. The simulated p99 is close to 10 ms in every variant.

With 64 hosts that each keep 1,000 reads of one block in flight, a private disk on that shard stalled for under 0.05 s in one run of 10 s, against 1.1 to 3.4 s.

## Work conservation

The first controller aimed at commits of about 2 ms. That wastes the disk in two ways. A batch's fixed cost is then a tenth of its time or more.
And jitter that no sender causes exceeds the target, so the window collapses. Once the busiest disks have a backlog, the lower throughput keeps it.
With a fixed cost of 0.2 ms, a p99 of 10 ms needs batches of at most 3 to 4 ms, which lose 5 to 7%. No controller has both that p99 and the full throughput.

`BacklogController` reacts only to a standing queue, keeps one while it limits the rate, and never drains it for a probe.

| Option | Assessment |
|---|---|
| Start late, then use the first controller while the throughput stays near its peak | Not built. The regression at 55 MB/s was a loss of only 5%, which no such check tells from noise, and one burst would make it last |
| A fixed window of bytes for each shard | Not built. The right size depends on the disk's bandwidth and on the number of shards that share it |
| A standing queue of 1.5 ms, started at once | The simulated disk at 92% load, with jitter, carried 15,600 of 17,400 blocks/s |
| Start at 20 ms, keep 10 | That disk's p99 over all disks was 80 to 156 ms by the gains, against 76 without a limit |
| Start at 40 ms, keep 10 | No limit on that disk. Overloaded, with jitter: 13,900 blocks/s, and the quiet disks have 40 ms |
| **Start at 40 ms, keep 20** | Chosen. 14,400 blocks/s and 68 ms. Without a limit it is 14,850 and 245 ms |

A link has no cost for each batch, so it keeps 1.5 ms, and its quiet disks keep a p99 of 7.5 ms. It starts at 10 ms, because the transit includes the wait
for the primary's thread. With 40 ms it never started: a host's window is only 18 ms of the simulated link.

The same command with `--duration 14`. The versions of a row ran concurrently on eight cores, at a load average above 100. Each cell has the p99 in ms of all
disks and, in parentheses, of all but the busiest 1%. Semicolons separate runs.

| Disk, MB/s | Release 328edd5 | First controller | No limit | Keep 10 ms | **Keep 20 ms** |
|--:|---|---|---|---|---|
| 55 | 29 (29); 24 (23); 27 (26) | 2,919 (25); 2,802 (27); 1,015 (25) | | 113 (107) | 40 (39); 204 (32); 44 (42) |
| 45 | 58 (56); 50 (48); 66 (62) | 4,865 (44) | 1,812 (537) | 1,451 (105) | 1,778 (363); 489 (106); 1,116 (101); 1,619 (178); 1,686 (141) |
| 38 | 281 (220) | 6,409 (514) | | 6,140 (1,267) | 4,362 (312) |
| The real disk | 61 (59) | 19 (13) | | | 27 (26) |
| The same at `--scale 8` | 1,544 (793) | 1,963 (923) | | | 1,711 (872) |

The real disk is shared, and its two runs decide nothing: all versions were fast in one and slow in the other. An earlier set of 8 s, with an earlier form of the controller, had 2,902 ms at 55 MB/s, and the release 3,020.

At 45 and 38 MB/s the first 8 to 15 s after the prefill are a true overload, also without any limit and with `dirty_timeout = 1s`. The backlog then drains within 2 s, and the p99 of
the following seconds is about 35 ms at 45 MB/s. The first controller never drained it. The release has no such phase. It is that of a new store: the prewriter fills each
segment before its first use, at the log's own rate, and the backlog ended when its counter stopped at 901 MB. Use a longer warm-up to measure the steady state.

With the first controller, all three `WorkConservation` tests fail. The nearly full disk then carries 11,700 of 17,400 blocks/s, at a p99 of 998 ms instead of 76.

The price is K690: two bounds of `FairShare` are expected failures.

## Not built

- Compaction and scrub keep their own pacing. The busiest disks yield to the delay that they cause.
- The cache and the dirty limit still use the flood detector.
- Reads, trims and direct writes have no rate.
- A second connection for liveness. Heartbeats already have their own connection and thread. A ping tests the data connection, so it has to use
  it, and bytes that arrive ahead of it count for it. Neither remaining case of [K55](bugs/K55-packet-loss.md) is a queue behind data: one is
  loss of the heartbeats themselves, and the other needs messages that resume.
