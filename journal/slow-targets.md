# A slow target is a failed target

## Problem

A target was excluded only after 14 s of writes over 175 ms. A disk of 150 ms, a slow or lossy link (K59) and an unreadable store delayed every saved write for as long as they lasted.
The goal is the usual latency within 3 s, with no flapping, and no exclusion under a common overload, which [had happened before](false-exclusions.md).

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who compares? | The leader, from both targets' heartbeats | Each target, as before: its peer's figures arrive behind the link's queue, and seven shards reach seven verdicts |
| What is a slow disk? | A ratio of ten between a low quantile of one and a high quantile of the other, above 17.5 ms | A lower absolute threshold, which a shared or overloaded disk exceeds on both. The commit latency, which includes the backlog |
| What measures the link? | A probe on its own connection and the heartbeat thread | The keepalives, which were up to 0.8 s late in a prefill with no fault |
| How many probes are in flight? | One, so a pause is one sample, and four are needed | One for each tick: a pause of 500 ms would be five samples, more than 10% loss causes |
| Which end of the link is slow? | The one whose heartbeats are slow too | Always the same one, which can keep the target with the bad adapter |
| How is recovery seen? | The resync follows the writes without ending | A trial rejoin, which costs the clients 2 s each time |

Samples from a resync are discarded. Its large writes would otherwise mark a target just after it has joined.

## Measurements

One host, and one client that saves a block of 4 KiB every 2 ms; stores in memory; the targets' link goes through a proxy. Nine such clusters shared four cores of a busy machine.
Each row has three runs of 12 s. The rules' own bound is about 1.9 s: 12 ticks, or 0.9 s of slow probes, and then `target_timeout`.

| Fault | Last shard excluded after, s | Mean saved write from 3 s on, ms | Longest, ms |
|---|---|---|---|
| Disk of 20 ms | 2.05, 2.11, 2.11 | 1.0 to 1.1 | 15 |
| Disk of 50 ms | 2.03, 2.05, 2.07 | 1.0 to 1.2 | 14 |
| Disk of 150 ms | 1.99, 2.07, 2.10 | 1.0 to 1.1 | 7 |
| Both disks of 150 ms | never | 154 to 155 | 161 |
| Every read fails | 1.16, 1.43, 1.79 | 1.0 to 1.1 | 28 |
| Link, 30 ms each way | 2.32, 2.33, 2.38 | 1.0 to 1.1 | 18 |
| Link, 200 ms each way | 2.55, 2.57, 2.58 | 0.9 to 1.0 | 7 |
| 5% of the chunks wait 200 ms | 2.31, 2.79, **4.07** | 1.0 to 1.3 | 203 |
| 20% | 2.31, 2.43, 2.45 | 1.0 to 1.1 | 21 |

No run had a second verdict or a rejoin. The proxy imitates a loss by TCP's retransmission delay; real packets were not dropped.

## Wrong guesses

- That 5% loss would stay below the threshold. It is at it, so the time varies, and one run missed the 3 s.
- That only the slow-disk tests assumed the 14 s. Two tests of the stall rules made one disk a thousand times slower than its peer, and expected it to stay. They now run with `min_copies = 2`.
- That an unreadable store needs the same 10.5 s of recovery, and a peer without recent read errors. Its recovery is probed directly, and with errors that alternate between the targets, the second condition delayed the verdict by up to 15 s.

## A busy thread is no slow disk

The prefill of three full-size workloads, with the stores in memory, got target-0 excluded: "a write of its log takes 27 ms, and 1130 us on its peer".
A write's duration ends when its thread handles the completion, so it includes that thread's backlog. The guess that it excludes
every queue was wrong. Six runs on eight cores, from an eighth of the fleet to all of it, did not reproduce it.

| Option | Assessment |
|---|---|
| No verdict while the longest turn is long | Not built. One turn would suspend the rule for 30 s |
| Count only the time that the loop waits | Not built. That wait includes the submission's work and the wait for a CPU |
| **Time four timers of 1 ms in a row on the same thread** | Chosen. Their lateness is what a device without latency would show. It runs only after a tick with writes of 7 ms or more |

A target reports its writes as slow only if they take over twice that lateness. A slow disk behind a thread that is as slow stays in sync.
`SlowDisk.IsNotInferredFromALateThread` fails without this condition. One full-size run of each of the three workloads then had no
exclusion. Those runs also had the fix of the backlog itself (903916dd), so they do not test this rule alone.

## What remains

- A disk that is slow only in its reads still loses its primaries after 14 s. A read's duration includes a queue, and the two targets do not read the same blocks.
- With stores 80% full and read errors for 10 s, the longest flush was 0.48 s in one run of three rounds; it had been 2.7 to 5.4 s.
  The target was in sync again 17, 1.6 and 20 s after the errors. Why two rounds took so long was not traced.
- A link that lacks only bandwidth is found only if the probes queue behind the records.
- Without writes nothing measures a marked disk, so it rejoins after the backoff, and the next writes wait for 2 s again.
