# The fleet job on separate machines

This entry is about one pair; [scale-out](scale-out.md) continues it. Two values in a cell are the median and the
worst of 16 machines, in ms.

## Telling the product from the network

The first two series (last section) disagreed by a factor of three in the median, and had nothing that
could say why. Every run now also records TCP echoes between the targets and from each host machine,
the bytes on each interface, retransmissions and steal time.

| guess about the tail at low load | test | verdict |
|---|---|---|
| Bursts of our own, as the journal checkpoints were ([scale](scale.md#checkpoints-in-step)) | A target's send rate in the 120 ms before nine echoes above 40 ms | Wrong: within 15% of the run's mean each time |
| The disk or compaction | Mean time of a log write | Wrong: 0.2 to 1.0 ms, and up to 1.9 ms under heavy steal |
| The network | `iperf3` paced to the same bytes, with fencevol idle | Right: echo p99 58 ms, at most 617 ms |

One echo connection was not enough. In one overload, two of a target's three replication connections
had a round trip of 120 ms and the third one of 7 ms, so the tunnel does not treat connections alike.
Later runs used four in each direction. The two overloads at 20,000 ops/s both had about two cores of
steal on one target's machine, which also runs its end of the tunnel.

The first read-back took 1.5 s for 10 GB: it came from the hosts' caches. After a restart of the hosts
it takes 25 s and tests the targets.

## The series at da07dbc

It ran on the same machines, just before the published one, which was repeated in full because of the
fix below.

| added round trip | offered ops/s | saved write p50 | p99 |
|---|---|---|---|
| 0 | 5,000 | 7.3; 8.7 | 22; 26 |
| 0 | 20,000, four runs | 8.1, 7.2, 149, 11 (medians) | 46, 110, 13,400, 38 |
| 0.5 ms | 20,000, three runs between the last three above | 9.1, 11, 10 | 1,120, 40, 48 |
| 0 | 30,000, two runs | 5.9, 9.2 | 41, 63 |
| 0 | 40,000, two runs | 78, 16 | 3,970, 786 |

| fault, for 10 s | result |
|---|---|
| A target is killed at 30,000 ops/s | Stall of 112 ms. In sync 51 s after its return, with stalls of up to 27 s. |
| A target is cut off at 15,000 ops/s | Stall of 0.77 s. In sync after 6 s, with stalls of up to 0.12 s. |

## A running target was excluded

During the prefill the link between the targets was saturated, and one connection retransmitted 12% of
its bytes. The link of the metadata shard carries little, so it recovers a lost packet by timeout, and
two timeouts in a row take about `target_timeout`. It was declared silent, and the monitors excluded
the peer from that shard while its six other links delivered. Plain echoes took up to 0.98 s in that
minute. In the kill run above, one silent link restarted a shard's resync from its base, and a
fail-back was reverted after 0.7 s.

Since 9959c16 the monitors give a silent link ten timeouts while the targets hear each other on
another shard. The published series had six silent links under saturation, and no exclusion.

## A resync on a link that is too slow

I expected the pacer to protect the foreground. It cannot: the copy's entitlement exists so that a
resync ends under overload ([failover-stalls](failover-stalls.md)). At 40,000 ops/s, stalls stayed under
0.5 s for the first 14 s. They grew once the first data shards had joined the in-sync set, so that their
commits waited for the saturated link, and reached 23 s.

The writes alone need 120 MB/s while one target is the primary of every shard, which is more than the
link carried, so no pacing of the copy removes the overload. Two changes could shorten it. Neither
was built or measured:

- Copy the shards that prefer the joiner first. Each fail-back moves a sixth of the writes to the idle
  direction of the link.
- Forward no writes for a shard that waits for its turn.

### The same in the simulator

A temporary test at 5e7c1a9 used the cluster of `replication_test`, which has no hosts: six data shards,
90 MB/s and 1.5 ms each way, a target that is down for 10 s, and an open loop of 128 KiB writes that are
uniform over 768 MiB. Each row is one run of 80 s. Times count from the target's return.

| Writes, MB/s | Uncommitted per shard, at most | In sync | Handed back | Abandoned hand-overs | Longest delay of a write |
|---|---|---|---|---|---|
| 60 | 16 MiB | 17 s | 19 s | 0 | 0.12 s |
| 80 | 16 MiB | 23 s | 54 s | 11 | 3.0 s |
| 120 | 4 MiB | 25 s | 27 s | 0 | 10 s |
| 120 | 16 MiB | 25 s | Never | 15 | 21 s, and growing |
| 120, with the change below | 16 MiB | 25 s | 28 s | 0 | 10 s |

There are two causes. The first 10 s are the overload above, which began before any shard had joined,
as the limit on forwarded data makes commits wait. The rest is the fail-back that would end the overload:
it must commit the shard's log within `target_timeout`, and 16 MiB take 1.1 s on a sixth of the link.
Each abandoned attempt then doubles the backoff. The hosts of the real run could have 64 MiB or more in
flight to a shard. Whether that run abandoned a hand-over was not checked.

The last row restarts that timeout at each commit. It was not kept, because it is unsafe with hosts. A
paused shard answers no ping, so after `target_timeout` the hosts report it as unreachable, and the
monitors then replace the primary. A complete fix must answer pings while the log drains, report the drain
as an outage so that no waiting host is fenced, and accept that the shard's reads and fences wait as long.

## The first two series

These are from the version with four data shards, with the same numbers of machines. The tunnel had a
round trip of 2.4 ms, and carried 47 MB/s on one connection and 96 MB/s on four. Runs lasted 20 s.

| Session | Added round trip | Offered ops/s | Achieved | Saved write p50 | p99 |
|---|---|---|---|---|---|
| 1 | 0 | 20,000 | 19,900 | 6.0; 7.9 | 108; 131 |
| 1 | 0 | 40,000 | 39,800 | 9.0; 12.8 | 262; 304 |
| 1 | 0 | 60,000 | 58,600 | 308; 348 (overload) | 6,963; 7,281 |
| 1 | 0 | 150,000, for 10 s | 107,600, mostly into the caches | 4,547; 4,832 | 18,052; 18,522 |
| 2 | 0 | 20,000 | 19,700 | 17; 671 | 617; 1,309 |
| 2 | 0.5 ms | 20,000 | 19,800 | 35; 340 | 425; 965 |
| 2 | 0 | 40,000 | 38,900 | 91; 327 (overload) | 1,653; 1,887 |
| 2 | 0.5 ms | 40,000 | 38,600 | 192; 671 (overload) | 3,683; 7,147 |

The effect of the added 0.5 ms is smaller than the network's variation. The tail of session 1 is due
to journal checkpoints in step, which hosts now avoid. No run had a wrong answer, and no overload
fenced a host.

| Fault at 40,000 ops/s, session 2 | Result |
|---|---|
| A target is killed | Its shards serve again after 50 to 90 ms. The longest stall is 0.19 s on 10 machines. The other 6 already had a backlog of up to 7 s, which cleared within about 2 s. |
| It returns | The resync shares the saturated link and is unfinished after 2 min; saved writes stall for up to 12 s. That period includes a 10 s partition of the resyncing target. |
| A machine with 4 hosts is cut off | They are fenced 1.7 s after their last heartbeat, and its 150 disks open elsewhere 0.5 s later. The other machines then read all their data back correctly. |

## The series at 9959c16

It was the published one until there were several pairs.

### Method

| Machines (AMD EPYC) | Cores | Runs |
|---|---|---|
| 2 | 8 | A target, with a store of 16 GiB on its own virtual disk |
| 3 | 2 | A monitor |
| 16 | 4 | Four hosts with `host.cache_size = "256M"`, and one generator |

All other settings are the defaults. The 16 generators start within 1 s:

```
fencevol-bench run fleet --socket SOCKET... --config cluster.toml --state fleet.state \
    --shares 16 --share-index INDEX --rate RATE --warmup 4 --duration 20
```

Migrations and the shared disk stay within one machine's hosts. A pair such as `5.6; 6.6` gives the
median and the worst of the 16 machines. *Echo* is the round trip of one byte over TCP, measured
during the same run. *Steal* is the processor time that the hypervisor withheld from a target's
machine, in cores, for the worse of the two.

### Latency against load

Each row is one run, and times are in ms. Compaction had not started in the first run at 40,000.

| Offered ops/s | Achieved | Saved write p50 | p99 | p99.9 | Echo between the targets: p50, p99 | Sent by a target, MB/s | Steal |
|---|---|---|---|---|---|---|---|
| 30,000, for 60 s | 30,000 | 8.7; 13 | 82; 87 | 156; 279 | 3.7, 17 | 50 | 0.8 |
| 40,000 | 40,000 | 5.6; 6.6 | 15; 18 | 94; 114 | 2.1, 6.5 | 65 | 0.0 |
| 40,000 | 39,900 | 15; 23 | 468; 549 | 579; 1,040 | 5.4, 107 | 65 | 0.5 |
| 50,000 | 49,900 | 6.0; 7.3 | 193; 207 | 312; 325 | 2.4, 27 | 79 | 0.0 |
| 60,000 | 59,400 | 25; 44 | 575; 638 | 789; 1,140 | 6.9, 274 | 93 | 0.5 |
| 80,000, for 15 s: overload | 77,700 | 402; 445 | 3,660; 4,760 | 3,930; 5,170 | 34, 312 | 108 | 0.3 |

At 60,000 ops/s the backlog stayed under 1.6 s. That rate is not dependable: two of the three fault
runs at 40,000 had a backlog of 3.1 and 4.5 s before their fault.

### An added round trip

At 20,000 ops/s, in the order of the runs. Every machine delays what it sends by 0.25 ms.

| Added round trip | Saved write p50 | p99 | Echo p50: from a host, between the targets | Steal |
|---|---|---|---|---|
| 0 | 6.5; 9.8 | 27; 41 | 2.1, 2.6 | 0.5 |
| 0.5 ms | 8.7; 12 | 22; 28 | 3.1, 3.8 | 0.7 |
| 0 | 5.8; 8.8 | 22; 28 | 2.2, 2.1 | 0.2 |
| 0.5 ms | 12; 22 | 385; 474 | 3.8, 5.1 | 1.1 |
| 0 | 30; 63 | 2,000; 2,530 | 3.2, 6.4 | 2.2 |
| 0.5 ms | 8.2; 11 | 39; 45 | 3.1, 3.6 | 0.3 |

In the four runs with less than one core of steal, the delay lengthened the echoes by 1.0 and 1.4 ms
rather than 0.5, and the median saved write by their sum, 2.3 ms. Its effect on the p99 is smaller
than the network's variation.

### What limits it

| Figure | Limit | Evidence |
|---|---|---|
| Median | Two round trips: host to primary, and primary to backup | In those four runs it is the sum of the two echoes and 1.5 to 1.8 ms. With one target down it is 3.4 to 3.9 ms at 30,000 ops/s, against 6 to 8 with two |
| Tail | Stalls of the link between the targets | In six runs, all 13 seconds in which most machines stalled for over 60 ms had an echo above 30 ms, against 9 of the other 141. The link has such stalls without fencevol |
| Rate | The bandwidth of that link | A target sends 1.5 KB for each operation, nearly all to its peer. At 80,000 ops/s it sent what `iperf3` does. 150,000 would need about 225 MB/s in each direction |

At 80,000 ops/s a target uses 2.7 cores and writes 410 MB/s to its disk, and four hosts use 0.3 to
0.6 cores together.
