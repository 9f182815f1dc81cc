# Heartbeats and pings with many hosts and pairs

With random placement, each of 1,024 hosts is in 23 of 32 pairs. One connection for each membership means 23,500 sockets and 235,000 heartbeats a second on each
monitor. At the 60 µs that one had cost, that is 14 cores; the target is 4.

## Heartbeats

| Option | Result |
|---|---|
| One lease for all pairs | Not built. It would couple the pairs' failures, and needs a new model of leases and fences |
| A batch of renewals beside the existing connections | Not built. The sockets remain, and a silent batch link would fall back to 23 times the traffic |
| **The same streams, multiplexed on one connection** | Chosen. No message or lease rule changes. `models/leases.pml` already allows any delay and loss, so no model changed |

The pairs' timers share one phase, so a host's heartbeats leave in one write. One thread of the monitor has the connections. It passes batches to the pairs' threads at
most every 4 µs times the number of connections, which bounds the wake-ups.

| Monitor, on separate machines | Memberships | Cores | For each heartbeat |
|---|---|---|---|
| A connection for each membership; 64 hosts, 4 pairs | 256 | 0.19 | 75 µs |
| Pair 0 on its own connection, the others multiplexed; 512 hosts, 16 pairs | 7,700 | 1.3 | 17 µs |
| All multiplexed; 1,024 hosts, 32 pairs | About 23,500 | 2.3 to 3.1 | 10 to 13 µs |

These are different sizes and machines, not alternating runs; the first design was never run at the larger sizes. In the second row, a third of the time was the thread with the
connections, a fifth pair 0, and 3% each other pair.

**Wrong guess: pair 0 can keep its own connection.** That kept a single pair's behavior untouched, and seemed to cost little. But every host starts in pair 0. At 1,024 hosts a
monitor received 45,000 packets a second, its main thread was saturated, and so was the tunnel of its machine: a plain echo to the slowest monitor took 5 to 7 s, and
running hosts were fenced. Pair 0 now moves to the shared connection once that answers. A cluster of one pair never opens one.

## Pings

Each membership pinged seven shards five times a second, which is more than its requests. The pings feed the fencing rules, so only those that no rule needs are skipped: on a
data shard, while the host neither waits nor owes a release.

| 512 hosts, 16 pairs, 480,000 ops/s | Packets a second from a machine of hosts | From a target | Highest rate |
|---|---|---|---|
| Every ping | 26,800 | 18,900 | 480,000 |
| Idle sessions send one in 8 | 18,700 | 17,700 | 480,000 |

Each row is one run, and the second had its targets on machines with less steal, which batch less. I expected a higher rate, and there was none: see [scale-out](scale-out.md).
The metadata shard's pings, and 14 sockets for each membership, still grow with hosts times pairs.
