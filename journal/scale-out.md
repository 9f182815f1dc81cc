# Several pairs on separate machines

## Questions that one machine cannot answer

On one machine all pairs share one disk and no link, so adding pairs adds nothing.

1. One pair carried 60,000 ops/s, because of the link between its targets. How few pairs carry the main job, and how
   does a saved write then compare with two round trips and a sync? Smallest cluster: 8 machines of hosts, and 4 pairs.
2. Does the rate grow linearly up to 16 pairs, with the fleet's skew? Smallest cluster: 16 pairs, whose parts first
   run the smaller sizes.
3. Do 1,024 hosts and 32 pairs carry 1,000,000 ops/s through the loss of a target, a pair, a machine of hosts and the leader?

The current figures are in docs/performance-machines.md. Question 3 depended on 2, which was missed, so the larger cluster was never started. Its size ran
on the machines of question 2 instead, at a third of the rate.

## Crossing machines with every read verified

| Option for the shared disk | Result |
|---|---|
| Each machine records its history, and a later check allows for the clocks' offsets | Not built: a second checker, and 40 MB of history a minute |
| HAProxy relays the NBD sockets | A host rightly treats a proxy as write-through, which changes the workload |
| **A relay of our own, to one generator** | Chosen. The existing online checker has one clock. It costs the shared disk a round trip |

The first run found a bug that no local test had: four running hosts were fenced for a silence of 19 to 30 s, which was the age of the cluster. A monitor that has not
yet heard a process reports its own uptime, and only a rejoin reset that timer. It needs a first join whose other heartbeats are slower than the leader's commit.

## Where the curve bends

Rates are for each pair, in 1,000 ops/s.

| Guess | Test | Result |
|---|---|---|
| Something in fencevol grows with the size | 1, 2, 4 and 8 pairs at once, on different machines | 80, 20, 20 and 35, with a p99 limit of 250 ms. The size did not order them; the steal of their worst target did |
| The machines differ | The same 16 pairs of machines, each as its own cluster | 50 to 120, mean 76. Together they carried 30 |
| The shared disk's pair | `--balance` | Still 30. A target with 4.3 cores of steal came first |
| Slow machines, and [pings](heartbeat-batches.md#pings) | Targets on the half with the least steal, and fewer pings | Still 30. Now the shared disk's pair had the backlog, and the steal had moved to selected machines |
| A stall on any one link | The echoes of every step | Right: 57 of 66 backlogs, against 19 of 153 other steps. One such link had 0.4 cores of steal and sent only 60 MB/s |

Selected machines together with `--balance` were not run on 16 pairs. The echoes share the tunnel with the load, so they do not show whether our bursts cause its stalls;
[paced `iperf3` has them too](separate-machines.md#telling-the-product-from-the-network). The measure is also harsher for more pairs: each is one more chance of a stall in a step,
and 1% of the writes decide. Its limit was raised from 250 to 500 ms after the first row, because steps that completed 99.9% of their rate had crossed it.

What is ours remains: one disk cannot spread over pairs, and placement does not know a pair's speed.

## 1,024 hosts and 32 pairs

Every attempt is listed.

| Attempt | Result | Consequence |
|---|---|---|
| 1 | Started in 16 s. An unpaced prefill of 512 MiB from each machine got running hosts fenced on 8 of 32 machines | Not traced, because the next attempts did not get that far. The later ones prefill less |
| 2 | Hosts of attempt 1 were still running, with the same cluster id. The monitors rightly refused to serve | Void |
| 3 | The start had not ended after 40 s. The monitors' main threads and tunnels were saturated | [Pair 0 joins the batch](heartbeat-batches.md) |
| 4, with heartbeats every 200 ms | The start had not ended after 3 minutes. One host had 118 sockets in SYN-SENT to the targets of pair 0 | Spare connections slow down with the number of hosts |
| 5 | Started in 18 s. One machine with 54% steal had its hosts fenced in the prefill | Its hosts and those of one more went to other machines. A lower rate and less data |
| 6 | Started in 10 s, carried 320,000 ops/s, and survived the loss of a target. During the loss of a pair, two running hosts were fenced in other pairs, on the machine with the most steal (4.5 cores). Their attachments became stale, which ended the run; the script cut off the generator's own message | Reconnects to a dead primary slow down with the number of hosts. Its gain is not measured |
| 7, as 6 with that change | Carried 320,000 ops/s. Before the first kill, target-0 was excluded as far slower than its peer. The peer's machine then sent 38,000 to 49,000 packets a second, and the shared disk's saved writes took 2.5 to 5.6 s. Six more running targets were excluded. At the next failover of pair 0, 93 hosts were fenced | Open: K730 |

Attempt 4 was a congestion collapse of our own making. A silent session opens a spare connection at every heartbeat interval and keeps 16, each of which repeats its SYN. That is right
for one host behind a cut. When 7,000 sessions do it, the SYNs are the outage.

Attempt 7 suggests two changes, neither built. A slow target should stay if its peer cannot carry both halves of the load. And a fence for lack of progress should wait while the primary's
own machine is the bottleneck; today one host that gets through is taken as proof that it is not.

`disk create` visited the pairs in turn. With 32 creators and 16 pairs, creating and prefilling 20,000 disks took 108 s, and 77 s with concurrent pairs, in one run each and with other machines for the targets. A pair still inserts one disk at a time.

## The second series

### Placement

`disk create` did weigh the load, but counted an average disk as at least 100 requests a second. The fleet's disks have 25 to 60, so a pair with twice the load of the others still got its equal share.
The floor is now 2,000 for each pair. That helps a fleet that grows while it runs. It cannot help the benchmark, which creates every disk before any load, nor with a disk that becomes busy later:
with 12.5 busy disks in an average pair, chance alone gives the busiest of 16 pairs about 20% more than the mean.

| Option | Result |
|---|---|
| Assume a rate for each new disk, and count the command's own disks | Not built. Concurrent commands each correct the whole imbalance; by calculation, 4 pairs became less equal |
| The monitors move disks by themselves | Not built. A move separates the disks of a VM, which a snapshot of several disks needs in one pair |
| **`pair balance` moves disks by their measured rates** | Chosen. It moves the busiest first, so few moves suffice |

### What grows with the number of pairs

Four hosts with 1,000 ops/s each and 160 disks, on four cores of a busy machine, without polling; one run each.

| Pairs | Cores of a host | TCP segments a second from a host |
|---|---|---|
| 1 | 0.057 | 434 |
| 8 | 0.073 | 941 |
| 32 | 0.103 | 2,110 |

I expected lost batching. But a flush concerns one disk, and so one pair, at any size. The growth is the idle traffic of each membership: 35 pings a second at this size, and 8 in a pair of 640 hosts or more.
In the first series, a host in 23 pairs used 0.057 cores at 195 ops/s and 0.063 at 312. That is about 54 µs for each further operation, no more than with one pair here. Nothing was changed for it.

### Questions for separate machines

1. With `pair balance`, how close do 4, 8 and 16 pairs come to linear, and to the rate that the slowest pair's link allows without fencevol? Smallest cluster: that of the first series, with 71 machines.
2. With the changes for [saturation](saturation.md), do 1,024 hosts and 32 pairs carry 1,000,000 ops/s through the four faults? A machine's tunnel carries the traffic of one target or 16 hosts at that rate, so 64 more machines join for this run only.

### Results

71 machines of 8 cores ran commit `9c7727e8`, in steps of 8 s. Rates are in 1,000 ops/s. After the first two rows, the targets had the machines with the least steal, so the hosts had the worst, with up to 5.4 cores of it.

| Run | Result |
|---|---|
| 16 single pairs | 30 to 80, mean 53. The four with the same starved coordinator had 30 to 50 |
| 16 pairs | A backlog at 320, of up to 42 s in pair 0, whose link had carried 41 MB/s in `iperf3`. Nobody was fenced, and 11 targets were marked slow. `pair balance` moved only 10 disks, because it counts completed requests |
| 16 pairs, selected machines | Carried 240. During `pair balance`, the echo from one machine of hosts rose to 4.8 s, and two of its hosts were fenced for silence |
| 16 single pairs | 0, 20, 20, 30, 40, 40, 50, 50, 50, 60, 60, 60, 60, 70, 70, 80. The 0 had a backlog at 20 |
| Four times 4 pairs | 160, 200, 200, 280: 1.1 of linear. Two had a backlog in a lower step. `pair balance` moved 1 to 12 disks |
| Twice 8 pairs, with [late heartbeats](saturation.md#what-remained) | 160, after a backlog at 120. In the other, nine hosts of one machine were fenced |
| 16 pairs, the same | 46 moves lowered the busiest pair from 17,400 to 12,000 requests a second. It carried 320, and had a backlog at 480. Then 14 hosts of one machine were fenced, and the run ended at its timeout |

`iperf3` ran in both directions between the targets of each selected pair, beside paced traffic from the hosts' machines. The links carried 50 to 419 MB/s; the slowest had 3.2 cores of steal. At 1.55 KB
for each operation that allows 32,000 ops/s, and 520,000 for 16 equal shares. So that link explains a miss of linear (760,000), but not all of the gap down to 320,000, nor the 8 pairs' result. The disks wrote 760 MB/s or more.
No run alternated with the default placement, so the gain of `pair balance` in rate is not measured.

**Question 2 is unanswered.** The 73 further machines were started, but stayed idle until their budget had run out. The run was never made.
