# Separate machines

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

The [fleet job](../../docs/reference/benchmarks.md#workloads) on 71 virtual machines. **The network and the hypervisors limit most figures here, and their speed
changes from minute to minute.** Three pairs carry the main job's 150,000 ops/s, and 16 pairs carry 480,000. That is 0.38 of linear, so the target
of 0.85 is missed. 1,000,000 ops/s on 32 pairs has not been run, and at a third of that rate the faults got running hosts fenced. No run reported a wrong answer. [Sizing](../../docs/guide/pairs.md#sizing) applies these figures.

## Method

[`bench/machines/run_machine.py`](../rules/generator.md#several-machines) ran commit `89217a79` with the changes of `ad119dce` and `9341b459`. Each machine has 8 cores
(AMD EPYC) and a virtual disk. Every target and monitor has its own machine, but concurrent clusters share those of the monitors.
Settings are the defaults, except for `host.cache_size = "256M"` and the stores' size. Migrations and the shared disk cross machines, and every read is verified.

The network is a user-space tunnel on the machines' own cores, with an MTU of 60,000. The hypervisors withheld up to 5 of a machine's 8 cores (*steal*).
**The targets ran on the half of the machines that had had the least steal.** *Echo* is the round trip of one byte over TCP, during the same run.
Latencies are in ms, of a private disk's saved write on the median machine.

## The main job on three pairs

64 hosts on 8 machines, with stores of 5.4 GiB. Four clusters ran at once, for 60 s after a warm-up of 20 s. All four completed 150,000 ops/s, and afterwards passed
the read-back and `check`.

| Saved write p50 | Echo p50: from a host + between the targets | Saved write p99; worst machine | Echo p99: the same sum | Echo p99 of the worst pair | Highest steal of a target |
|---|---|---|---|---|---|
| 7.0 | 2.5 + 2.5 | 77; 138 | 22 + 16 | 21 | 0.7 |
| 7.4 | 2.1 + 2.8 | 125; 126 | 9 + 29 | 39 | 1.1 |
| 11 | 3.7 + 4.3 | 124; 175 | 20 + 16 | 38 | 1.4 |
| 12 | 4.1 + 5.3 | 206; 245 | 15 + 24 | 69 | 1.6 |

The median is 1.3 to 1.5 times the two round trips. The p99 is 2.1 to 5.3 times theirs, so the target of 1.5 is missed. A flush waits for the slowest of
up to five shards' connections, whereas an echo uses one; how much of the difference that explains was not measured. The shared disk's p99 was 121 to 238 ms with its
relay, and the longest migration pause 0.46 s.

With the targets on unselected machines and an earlier commit, only one of four such clusters had no backlog. One run with four pairs had none either.

## The rate against the number of pairs

![The highest rate without a backlog on 1 to 16 pairs](../../docs/reference/plots/scaling.svg)

Each pair adds 32 hosts on two machines, 1,250 disks, 1 GiB of data and stores of 3 GiB. `disk create` places the disks. The rate rises in steps of 8 s, each 12 to 50% above the last.
The same machines ran 16 clusters of one pair, 8 of two, and so on. [scaling.csv](../../docs/reference/plots/scaling.csv) has every cluster.

| Pairs | Highest rate without a [backlog](../rules/generator.md#several-machines), in 1,000 ops/s | Mean | Of linear |
|---|---|---|---|
| 1 | 50 to 120 | 80 | |
| 2 | 140 to 240 | 178 | 1.11 |
| 4 | 240, 240, 240; one had a backlog at its first step of 120, and counts as 0 | 180 | 0.56 |
| 8 | 240, 320 | 280 | 0.44 |
| 16 | 480 | 480 | 0.38 |

| Limit | Whose | Evidence |
|---|---|---|
| One stalled link gives the whole cluster a backlog | The network's | In 57 of the 66 steps with a backlog, and in all 15 with four pairs or more, the echo between the targets of some pair had a p99 above 100 ms. That was so in 19 of the other 153 |
| The slowest pair sets the rate, because every pair gets an equal share | The machines', and the placement's | The slowest single pair carried 0.63 of the mean. Nothing moves disks away from a slow pair by itself |
| The shared disk is in one pair, and its 64 blocks in one shard | fencevol's | Its 3% are half a pair's share at 16 pairs. At 480,000 ops/s its primary sent 87 MB/s and the median target 45; the shared disk's saved writes then took 0.8 s |

With `--balance`, which relieves that pair, 16 pairs on unselected machines also ended at 480,000 ops/s, at a target with 4.3 cores of steal.

## Each role against the size

Medians at 30,000 ops/s for each pair, in the runs above. Each host has disks in nearly every pair. Memory excludes the program's code.

| Hosts; pairs | Monitor: cores; MiB; sockets | Target: the same | Host: the same | Start | Opening one disk on every host |
|---|---|---|---|---|---|
| 32; 1 | 0.03; 6; 38 | 2.3; 1,290; 236 | 0.07; 59; 61 | 0.6 s | 1.3 s |
| 128; 4 | 0.32; 30; 402 | 2.4; 1,290; 908 | 0.08; 72; 109 | 0.9 s | 2.9 s |
| 256; 8 | 0.56; 75; 802 | 2.5; 1,350; 1,800 | 0.09; 81; 165 | 2.5 s | 5.8 s |
| 512; 16 | 1.3; 187; 1,600 | 2.4; 1,400; 3,360 | 0.09; 96; 263 | 5.5 s | 11 s |

A target's cores include its polling. The monitors had a second connection for each host's heartbeats in these runs. The last column includes the disk's creation.

## 1,024 hosts and 32 pairs

The same machines ran 32 hosts or two targets each, with 40,000 disks, 2 GiB of data, `--balance`, and commit `7b53ba13` or shortly before it. Each host is in about 23 pairs.

| Measure | Two runs |
|---|---|
| Start; opening one disk on every host | 10 and 13 s; 29 and 36 s |
| 320,000 ops/s for 15 s: saved write p50; p99 | 16 and 16; 213 and 125 |
| A monitor: cores; MiB; sockets | 2.3 to 3.7 (target 4); 630 to 900; 2,200 |
| A host: cores; MiB | 0.06; 70 |

**Both runs then failed under `--faults`, because running hosts were fenced** ([K730](../../docs/known-issues.md)). The loss of a machine of hosts, and of the leader, was not reached at this size.

| Run | Course |
|---|---|
| 1 | A killed target stalled requests for at most 0.9 s, and rejoined. While a whole pair was dead, two hosts were fenced in other pairs. Their machine had 4.5 cores of steal, and 2 left for 32 hosts |
| 2 | Seven running targets were excluded as far slower than their peers, one of them in the pair of the shared disk. The echo from one machine of hosts rose to 6 s. After 40 s the shards of that pair failed over again, and 93 hosts were fenced. One more had been fenced during the start |

## The network and the disks alone

These are of two target machines on another day.

| Measure | Tool | Result |
|---|---|---|
| Idle round trip between the targets; from a host | Echo | p50 2.9; 3.0 ms. p99 6.1; 5.7 ms |
| Target to target, one connection | `iperf3` | 75 and 87 MB/s |
| Both directions at once, three connections each | `iperf3` | 80 to 132 MB/s in each, over three runs |
| Eight host machines to one target | `iperf3` | 472 and 493 MB/s |
| Both of the above at once | `iperf3` | 25 and 54 MB/s between the targets |
| Round trip between the targets, beside paced traffic with the bytes of 20,000 ops/s | `iperf3 -b`, echo | p50 3.8 ms, p99 58 ms, at most 617 ms |
| Disks of the two targets, closed loop over 16 GiB for 8 s | [`fencevol-bench disk`](../../docs/reference/benchmarks.md) | 3,050 and 3,820 MB/s |
| Their logs at 300 MB/s | The same | p50 0.54 and 0.41 ms, p99 2.5 and 1.1 ms |

## Faults of one pair

These runs are of commit `9959c16`, with 64 hosts on 16 machines. Each row is one run. A stall is the longest wait of any request, on the worst machine.

| Fault | ops/s | Result | Longest stall before the fault |
|---|---|---|---|
| A target is killed | 30,000 | Stall of 114 ms (target 0.5 s) | 213 ms |
| A target is cut off from all machines | 30,000 | Stall of 0.84 s (target 1.2 s) | 188 ms |
| | 20,000 | Stall of 0.74 s | 78 ms |
| A machine with four hosts is cut off | 30,000 | They are fenced after 1.5 s. Another machine opens the first of their 150 disks after 1.7 s, and the last after 2.8 s (target 2 s), but it starts a process for each, the last after 2.4 s. The other machines stall for 50 ms | 500 ms |
| | 40,000 | They are fenced after 1.5 s. The other machines stall for 156 ms (target 50 ms) | 167 ms |

At 40,000 ops/s, the hosts had reclaimed their locks 0.17 s after a kill and 0.9 s after a cut. The
stalls of those two runs are mostly their earlier backlog.

### Resync

The target returns after 10 s, and the load continues.

| The target was | ops/s | In sync after | Sent, with forwarded writes | Longest stall until its shards are handed back |
|---|---|---|---|---|
| Cut off | 20,000 | 9 s | 0.70 GB | 0.2 s |
| Killed | 40,000 | 40 s | 2.56 GB | **23 s** |

**Size the link between the targets for three times its normal traffic.** During a resync one
direction carries the writes of all shards, and a [copy](../rules/replication.md#resync) of at least half as
many bytes. At 40,000 ops/s that is 180 MB/s, and the link carried 79 to 107. The resync then still
ends, and the shortfall becomes an [overload](faults.md#overload).

### Verification

After the target faults, all hosts were restarted to empty their caches, and `fencevol-bench verify`
read all 10.6 GB back correctly. After the last fault, the 15 remaining machines verified their data
again, and `fencevol check` found no problem.

A lost machine takes its generator's expected content with it, so the disks that it was writing were
only opened. Another machine verified 150 further disks that it had written earlier. The
[long run](../../tests/guarantees.md#a-long-run-on-separate-machines) checks writes that are in flight at a fault.

The journal has the [earlier series](../separate-machines.md), and the [search for the limits](../scale-out.md).
