# Running targets that were excluded

## Problem

The prefill of 256 hosts got a running target excluded as "silent to its peer" in three of four runs
([roofline](roofline.md#two-faults-of-the-tail)). That reason covered three conditions: no message, a
stalled disk and no progress. A stall now has its own reason.

## Method

A temporary build printed every loop iteration above 60 ms and, at each tick, every link's age, queue and
disk stall. The load was the prefill of `fleet --disks 10000 --working-set 4G` on 256 hosts. Other work
kept the load average between 20 and 120, so times and rates are rough. That
also slowed the hosts: the old version excluded nobody in these four runs.

## Wrong guesses

| Guess | Measurement |
|---|---|
| One iteration takes too long | The longest was below 0.25 s, and nearly all were below 60 ms |
| A backup stops reading | It never pauses its link |
| Separate receive buffers put the links first | They did not; see below |

## The cause: 20 completions for each system call

One trace showed a thread that ticked on time while all three of its links and its own disk were silent
for 400 ms. Its peer was sending. A test program with 100 ready sockets then got 20, 20, 20, 20 and 20
completions from five calls of `io_uring_enter`. This kernel runs that much deferred work in a call, in
order of arrival. A link's input and the disk's completions thus waited behind the 512 host streams of the
thread that serves the metadata shard. The unit test of the receive buffers had missed it, because its
handlers took no time.

| Version | Oldest link, ms | Own disk's stall, ms | Link's queue, MB | Prefill, MB/s | Other |
|---|---|---|---|---|---|
| Before, four runs | 135 to 423 | 80 to 288 | 124 to 141 | 100 to 200 | |
| With the next two sections, two runs of 20 s | 551; 1,116 | 446; 481 | 22; 62 | 50 to 120 | Exclusion requested, and not granted |
| The same, two whole prefills | 484; 378 | 303; 251 | 53; 70 | 100 to 240 | No request and no exclusion |
| + collect all completions; hosts get 5 ms | 86 | 30 | 1.5 | 35 | Another run fenced five running hosts |
| + buffers return together, three runs | 86 to 112 | 22 to 120 | 1.4 | 35 | |
| + only on the targets' data threads | 340; 106 | 161; 173 | 2.2; 1.8 | 25 to 200 | Shard 6 failed over in both runs |

The second and third lines also include others' changes of the hosts. When each buffer returned by itself, a
stream that had found none restarted at a random moment. That probably starved the hosts that were fenced.
The rate of 35 MB/s was the load generator's: it has the same ring, and with 10,000 streams on 128
buffers, collecting everything means mostly restarting receives. A second ring for links and the disk
would avoid the restarts, and was not built.

**The last three lines are not in the product.** Their code is `12f64fc`, which the next commit reverts.
In its two runs the link was current when the shard failed over. The leader's log was not kept, so the
reason is an inference: most hosts got no answer for `target_timeout`. The resync then started only after
38 and 48 s, probably because a new link is an ordinary stream until its handshake ends. A next attempt
must answer hosts whose input waits unread, not count that time against them, and prioritize handshakes.
The rule under "One silent connection" was then all that kept a late thread in sync.

## The second attempt: three causes

Confined to 12 cores, with the stores in memory and a working set of 3 GiB, the prefill got a target
excluded in four of five runs, each time for "a stalled disk". The versions below add to each other, except
the last. Other work shared those cores, so the times are rough. Temporary logging gave the maxima.

| Version | Runs with an exclusion | Own disk's stall, ms | Oldest link, ms | Host without a message, ms | Whole run, s |
|---|---|---|---|---|---|
| Before (the two runs with logging) | 2 of 2 | 735, 928 | 889, 1,149 | 2,200, 1,000 | 45, 34, partly with one copy |
| + the receive queue | 0 of 4 | 139 to 285 | 320 to 520 | 1,000 to 1,400 | 40 to 52 |
| + one scan for a burst of releases | 0 of 5 | 116 to 234 | 268 to 483 | 400 to 1,000 | 24 to 34 |
| + an adaptive hedge interval | 0 of 3 | 133 to 196 | 342 to 762 | 400 to 600 | 26 to 33 |
| The same without the receive queue, alternating with it | 0 of 3 | 338 to 427 | 382 to 486 | 800 to 1,400 | 27 to 34 |

- **The receive queue.** The first attempt restarted every stream without a buffer in each iteration, and a
  multishot receive then took up to 32 buffers. A round of 512 streams could thus be 256 MiB long. Those
  streams now wait in user space and get one buffer in turn, so a round is 8 MiB. The primary already
  answers a host whose message is arriving. Nothing changes while a call returns fewer than 64
  completions, or in a loop without links.
- **Releases.** With both targets kept, the rate fell to 10 to 25 MB/s for several seconds. A profile had the
  metadata thread in `LockMaster::process_queue`: each release scanned every waiter of an extent of 256
  bitmaps against every holder of the region. Releases now share the deferred scan that requests use.
  The lock master's test fixture now runs the loop after a release; a model-labelled check found no
  assertion weakened by that.
- **Hedged refills.** `fencevol locks` showed over 1,100 waiters, the oldest for bitmaps and 10 s old. When every
  lock takes more than 10 ms, each refill starts three searches in random groups, which recall the bitmaps of
  other hosts. The interval now follows the last successful search. Callbacks fell from 27,000 to 45,000 in
  a run to 16,000 to 24,000, and the run's time did not change. The cost is that a refill within 5 s of a
  slow search waits longer for a silent host.

A link can still be 0.8 s late, which the monitors tolerate. That cause was not traced. On all 32 cores,
four prefills of 4 GiB with the stores in memory then had no exclusion and no fence.

The three changes cost nothing measurable with 64 hosts. These are three alternating runs of 3 to 10 s,
with the stores in memory. A build ran beside the first "after" run.

| | Before | After |
|---|---|---|
| `fleet --working-set 4G` at 150,000 ops/s, saved-write p99 in ms | 7.1, 5.1, 4.1 | 3.5, 5.9, 4.2 |
| `hot-blocks`, ops/s | 36,800, 30,300, 33,700 | 30,200, 29,400, 36,600 |
| `flushed-writes` on 2 GiB, ops/s | 229,000, 250,000, 269,000 | 254,000, 239,000, 248,000 |

## A backlog as a failure

Reading the detector gave four more ways for an overload to exclude a target. None was seen in a
prefill; each has a test in `overload_test.cpp` that failed before.

| Fault | Change |
|---|---|
| A backup answered only keepalives and durable records, which can both be seconds away | It answers every 100 ms while records arrive |
| A shard's records can wait for 7 s behind another shard's in the peer's log | A write of that log is progress |
| With a backlog, a disk stall of 350 ms was enough | The stall itself must last `target_timeout` |
| A backup acted on a report of the primary's disk that was as old as the link's queue | Removed; the monitors have current reports |

A link also sent 256 KiB in an iteration that took 2 MiB from hosts. With 4 MiB, its longest queue fell
from 82 MB or more to 54 and 56 MB.

The first test of that change forwarded 128 MiB from 64 TCP connections through one link, and bounded the
link's queue at 64 MiB. It failed in CI, and in two of five runs in the Debian guest. Linux 6.1 was not the
cause. The guest has 1 GiB, so the 64 connections put TCP under memory pressure for 10 s: the link's send
buffer stayed at 309 KiB, and 478 segments were dropped. The loop filled the socket whenever it could. The
test now mocks `send()`, and one iteration must leave nothing queued. With one chunk for each iteration it
leaves 1.8 MB, and with eight 1.1 MB.

The test of a link's input had not failed, but one dropped segment would have failed it. It now runs on
Unix socket pairs. The other streams get 1.9 or 2.0 MB ahead of the link, the same in every run on both
kernels, and 24 MB without the separate buffers.

A model-labelled check, independent of the author, found both replacements stricter than the old tests.
The output test fails on both transports with 1, 8 and 15 chunks instead of 16. The input test's bound
fell from 6 to 4 MiB, and it fails without the prioritized input class.

## One silent connection

On separate machines with a saturated link, the metadata shard's connection lost a packet and its
retransmission. TCP's backoff of 220 and 440 ms excluded a target whose six other links were delivering.
The monitors see every shard's report, so they now wait while the requester hears the peer on another
shard. A time shared between the target's threads would have done the same, but could not tell a lost
packet from a stuck thread, which the monitors notice by the end of its heartbeats. The repeated run had
six silent links and no exclusion. The cost, by reading: one stuck thread is excluded after 1.8 s
instead of 1 s.

## The second process

`test_second_process_with_a_nodes_identity_has_no_effect` had failed once. On one CPU with 40 busy
loops it failed in two of four runs. A target was excluded during the slow start, and took its shards
back after the test had read the epochs. The test now waits for the fail-backs first, and passed four of four.

Reading for a race found three real ones, which `second_process_test.cpp` reproduces. A clone displaced a
target, or a monitor, that paused for 400 ms, and the original then stayed refused. A restarted monitor
kept whichever target it heard first.
