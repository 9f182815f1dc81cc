# One rule for overloaded nodes

## Problem

Overload still excluded running targets ([K730](bugs/K730-overload-excludes-running-targets.md)). On separate machines, 6 of 10 runs of the main job did, mostly by a `link` verdict of 52 to 265 ms during the prefill or the warm-up.
[Earlier fixes](saturation.md) gave hosts several allowances. Targets and monitors had none.

## The knees

`bench/measure_saturation.py` gives each machine a network namespace, and limits its link in both directions with a drop-tail queue. TCP was CUBIC, the stores were in memory, and all processes shared four cores,
often with other clusters and a compiler. So each row is one run, and shows a mechanism, not a rate. "Before" is 3d3a6f90.

| Load | Before | Cause |
|---|---|---|
| 16 hosts at 1.4 to 6 times what both targets' links carry (3 or 10 MB/s, queues of 5 ms to 1 s); the same for a machine of hosts at 1 MB/s; a resync at 10 MB/s | No exclusion or fence in 7 runs | The earlier fixes cover few hosts |
| Only one target's link has 10 MB/s | Excluded as slow | The probes wait in a queue of the cluster's own data, and the peer has none |
| `pair balance --jobs 32`, three pairs, all links 10 MB/s with 200 ms | Excluded as slow, at 133 ms against 4 ms | The same. The moves' reads load the two targets unequally |
| 48 hosts, 5 MB/s with 1 s | Excluded: "has closed its connections" | [K1400](bugs/K1400-reconnect-counts-as-an-exit.md) |
| 48 hosts, 10 MB/s with 10 ms, about 40 runnable threads for each core | Both targets in turn: unreachable, stalled disk, silent | A starved data thread answers no ping and reaps no write. After 1 s the target took it for stuck, and stopped its own heartbeats |
| A restart of 192 hosts, with the monitors and 8 busy loops on one core | Six further terms, and 54 s | The monitors' constant 400 ms |
| One target beside 32 busy loops, or one host beside 100 | No exclusion or fence | The scheduler still ran each thread within the timeouts |

With the first form of the rule, `pair balance` and both runs with 48 hosts had no exclusion and no fence, again on starved cores. Their monitors still held elections, which led to the last of the wrong guesses below.
With the final evidence, `pair balance` and the run with a queue of 1 s were repeated once each, and had no exclusion, fence or election. The restart of 192 hosts was not repeated.

Four hosts of 16 that lost power beside saturated targets were fenced, and their clients ran elsewhere after 4.3 s. So K832 did not repeat at this size. By reading, its 33 s can be eight times the other hosts' delays,
which stalled for 4.5 s in that run, or the restarts of the hosts' timers by its 214 exclusions.

## Options

| Option | Assessment |
|---|---|
| Liveness messages never queue behind data: `IP_TOS`, a real-time heartbeat thread | Not built. They already have their own connections and thread. The queues are in switches and hypervisors, which ignore the mark, and the starved thread was the data thread |
| A node is alive while anybody receives its bytes | Not built as a rule. A cut between two nodes must still be decided in 1 s, and then everybody else hears both |
| A further allowance for each reason | Five reasons appeared in one run |
| **Each timeout is at least 16 times the delay that the node has just survived** | Chosen: `extend_timeout()`. An overload delays messages before it silences them, and a failure does not |

It replaces the allowance for a host with late answers, and applies to a target's silence, stalled disk, unreachability and arbitration, to a host's silence and progress, to the monitors' quorum, to the stuck
thread, and to every connection that is closed for silence. The hosts' allowances for *other* hosts' delays and for recovered connections remain: tests require them, and they use evidence that a silent host cannot report.
No lease is longer, so the models are unchanged. No message has a new field: the heartbeat's `monitor_round_trip` and the probe's unused byte carry the evidence, and older nodes ignore or omit it.

Three things needed more than the delay:

| Case | Evidence |
|---|---|
| A starved thread and a stuck one both run no probe | The thread's CPU clock. A blocked thread uses none of a tick, an endless loop all of it, and a starved thread a little |
| A saturated link and a faulty one both delay probes | The rate. A queue forms only at a link's highest rate, and a fault lowers the rate. A starved machine's capacity varies, so a link that keeps a rate of 10 MB/s and has some fast probes is no slow link either |
| A burst fills a queue of seconds before any answer is late | While the link is saturated, the age of an unanswered heartbeat is a delay. A cut would leave the link idle |

## Wrong guesses

- That the requester of an exclusion should wait for the extended timeout. A peer whose thread was stuck behind a long link then lost one shard 1.4 s before the next. The requester now asks after `target_timeout`, and only the monitors extend.
- That every slow probe is a delay. A longer path then extended the timeouts of a link that should be excluded. Only those during a saturation count.
- That late answers would always precede the timeout. In the simulator, 4 MiB entered a queue of 2 MiB/s at once, and all links were closed before the first answer.
- That the last 16 messages of a monitor are a useful history. They cover 0.8 s, and one run still had seven elections. Only late messages are samples now, for 10 s.

## Costs, and what remains

- A node that loses power, or is cut off, while it is overloaded is noticed after up to `stall_timeout`, and a leader after up to 4 s. Two seconds after the overload, a silent target is excluded within 0.8 s again.
- A host with a delay of 300 to 940 ms has 4.8 to 15 s, where it had 15 s.
- A link that becomes lossy while it keeps 10 MB/s stays in use. One that became longer under a steady load did too ([K1460](bugs/README.md)). One that has always been slower than its peer's stays if it carries 2 MB/s.
- A machine that freezes without any earlier delay is still a failed one. So is a link with a standing queue whose capacity has fallen by a third.
- Nothing here has run on separate machines, or with more than 192 hosts.
