# Independent promise check

This check is model-labelled. Its authors wrote none of the system, and wrote the checker from the
requirements and the manual before reading the protocol code. `docs/reference/guarantees.md` lists the promises,
and `tests/guarantees.md` describes the suite. The first sections cover the suite; [the audit](#the-audit) added long runs,
and later checks repeated and extended them. [The last one](#release-040-at-full-size) has the current counts.

## Choices

| Problem | Options | Choice |
|---|---|---|
| Linearizability of up to 100,000 requests per test | A search over orders, or unique values and pairwise zones | Zones: O(n log n), and exact for unique values. A test compares it with an exhaustive search on 1,000 small histories. |
| A fenced host may lose writes | Skip the cells that it touched, or weaken only the writes that may be lost | Only unsaved writes that no other host has read are weakened. They still bind every read that ended before their client's last successful request began. |
| The time of a fence | The monitors' events, or polling `status` | Polling gives an interval, needs no wall clock, and survives the leader. P3 and P7 are therefore checked from about 0.2 s after the bump, or from the return of `host fence`. |
| Disk faults without root | FUSE, a size limit on files, a preloaded library | The assumption that a preloaded library cannot see io_uring was wrong: liburing is a shared library, so its submit functions can be interposed and the queue edited. The binary under test is the release binary. |
| Partitions without root | Network namespaces, or a proxy on each link | Proxies. A one-way cut then lasts indefinitely, while real TCP would soon stall both ways for lack of acknowledgements, so it is the harsher fault. |

The checker can fail on real processes too: two tests force an outdated target into service, and
require that it reports P1.

## Findings

No history violated a data guarantee. All five findings were failures to recover.

| Symptom | Cause | Fix |
|---|---|---|
| A target that could send but not receive was made the only copy of two shards, which stayed down. | Both targets ask to exclude the other after 700 ms. The one that received nothing still reported its 1 s lease, so the tie went to target-0. | The monitors do not act on a target whose heartbeats say that no majority answers it. |
| A target lost its peer and the hosts but not the monitors, as when a data network fails. It was kept, and all I/O stopped. | The rule "keep the one that hosts reach" existed, but hosts report a primary as unreachable after the same 700 ms, and their report always came second. | Hosts also report silence after a quarter of that, which only arbitration uses. The loser is penalized, so its other shards follow. A tie prefers the primary of more shards. Delaying the decision instead would add 250 ms to every cut between the targets. |
| After `force` of an outdated target, all I/O hung, and the target logged 25,000 lines in 2 minutes. | The primary refused hosts that had seen later commits, expecting a timeout to fence them. But a primary that most hosts cannot use counts as an outage, which stops those timeouts. | The primary reports these hosts, and the monitors fence them at once. |
| `force` of a monitor with an empty disk failed with "no view is available". | A monitor asks the members for their views only 1 s after its start. With an old disk, the same window would have chosen the old view silently. | The override waits until the views have been collected. |
| A target that was restarted 50 ms after SIGKILL exited with "Address already in use". Seen once, on two busy cores. | The old listening socket still existed, probably held by the io_uring that the kernel releases after the process has gone. | A node waits up to 3 s for its TCP port and its NBD socket. |

The simulator had passed 20,000 seeds without showing the first two. It heals its faults before it
requires progress, and these outages end when the cut heals.

After the fixes, 48 further cuts of either target (from combinations of its peer, the hosts, the
leader and the followers, in each direction) all kept the service up and fenced nobody.

The manual said that `disk create` creates all disks or none; a crash can leave a part.

## Errors in the tests

- Eight of 40 long random runs failed in the final `fencevol check`, with no quorum. The checker ran
  before it, in the process that also runs the proxies, and starved them: every link fell silent about
  0.8 s after the last read. `check` now runs before the checker. No assertion changed, and the same
  eight seeds pass.
- When the targets got a block cache, a block that was corrupt on both disks was served, correctly,
  from memory. That test now disables the cache, and all others use a cache of 1 MiB, so that their
  reads reach the disks.
- The checker rejected one of its own test histories under the wrong promise's name.

## Volume

| Run | Requests checked | Violations |
|---|---|---|
| The suite, on a 32-core machine with a load average of 30 to 80 | 0.9 to 1.0 million per run | 0 |
| The suite in four parts, each confined to 2 cores of that machine | 1.1 million | 0 |
| 40 random seeds of 60 s | 1.7 million | 0 |
| 32 more seeds of 45 s, after all fixes | 1.1 million | 0 |
| Eight virtual machines, one for each node, for 12 minutes | 0.5 million | 0 |

On the eight machines, a power loss killed the processes and dropped unsynced writes, and the node
then started without its runtime directory. There were 38, of which 18 hit every machine at once.
The other faults were two-way and one-way partitions, disks capped at 50 and 100 operations per
second, 3% packet loss with reordering, pauses, and wall-clock steps of an hour. The checker widened
every request by 50 ms for the offset between the clocks. Each of the 64 fences hit a host that had
lost power, was paused or was cut off. These power losses keep direct writes and tear no block, so
they test the monitors' and targets' recovery more than their syncs. That run preceded the second
and the last fix above.

## Simultaneous kills

`test_force_an_in_sync_target_whose_peer_is_lost` failed once on a loaded machine. The harness sent
SIGKILL to the two targets about 15 ms apart, and the second one correctly took over in between, so the test's
precondition, two in-sync targets, no longer held. A kill of several nodes now stops all of them with
SIGSTOP first. No assertion or timeout changed.

## The audit

### What the first checker missed

It was written for runs of a minute with three hosts. In a long run every host is fenced sooner or
later, and several of its rules would then have excused almost anything.

| Weakness | Change |
|---|---|
| Any later fence of a host excused an error of its clients. | The fence must have been possible by the time of the error. |
| Only the client's own flush saved a write, so a fence minutes later excused its loss. | A FUA write, an unlock, a clean stop, the next open after the client's exit, a single-writer takeover, and a later success of the same process save it too. |
| A test listed the hosts that may be fenced, for its whole duration. | Each fence needs a fault of that host since the last recovery. |
| The two cells of a block were independent. | A read must not mix two writes that each covered the block. |
| Single-writer disks, `min_copies`, application locks, atomic operations, write-zeroes, block status and deleted disks were not in the load. | All are, with a rule each. |
| A power loss kept every completed write, so it could not show a missing sync. | The shim saves the durable content of each block that gets an unsynced write, and a power loss restores it. |
| On separate machines every request was widened by 50 ms, which hides any stale read within 100 ms. | UDP probes bound each clock's offset; the median error was under 1 ms. |
| One thread ran all proxies, and one process checked everything. | A process for each 60 links, and one for each disk. 1.5 million requests take 14 s on 8 cores. |

### Can each check fail?

`test_checker.py` has a synthetic violation of each rule. On real processes, the suite requires P1
when the shim drops every sync, and `min_copies` when that is 1. In addition, 13 builds each lacked one
rule of the product, and ran the long run with 8 hosts for 100 s; three that passed then ran for 420 s.

| Removed | Reported |
|---|---|
| The lease check (I1) | P4 |
| Keeping locks until `fenced` (I5) | Atomic operations, once |
| The commit before a release (I9) | P1, P8, and more |
| The backup's acknowledgement (I12) | P1, P5 |
| The duplicate check of direct operations (I13) | Atomic operations, only in 420 s |
| The probe of a takeover | Single-writer |
| The reclaim of application locks | Locks |
| The flush of an unlock | P1, once, only in 420 s |
| The wait of a fence for a lock's promise | **Nothing.** Probably because a live holder learns of the loss from its socket at once. `ApplicationScenario.FenceByCommandWaitsForThePromise` covers the rule |
| The zeroing of extents | P8 |
| The zeroing of a partial block | P1, P5 |
| `min_copies` | `min_copies`, P1 |
| The refusal after outdated reads (a 14th build, from before that rule; 4 hosts, 40 s) | Single-writer |
| The exemption of outages from the fence timers | False fence |

The power loss of the separate machines keeps direct writes and tears no block. With the unchanged
product it therefore tests recovery, but not syncs. For most of the time the shim removed `O_DIRECT`
on the servers, so that unsynced writes stayed in the page cache and were dropped. As a control, with
the syncs removed too, one power loss erased all 20 disks. Neither shows that a device honors a sync.

### Findings

| Violation | Found by | Cause | Fix |
|---|---|---|---|
| With `min_copies = 2`, clients read a value that was later undone, and a compare-and-write that another host had seen reported a difference. No acknowledged write was lost. | 2 of the 6 first episodes that lose both targets in turn | A primary that started alone served direct writes from its recovered log which only it had. It was then destroyed, and the hosts' resends ran in another order. | Hosts list their unanswered direct writes in the reclaim, and those blocks are withheld. `test_write_with_one_copy_is_not_read` reproduces it; 28 such episodes then passed |
| An empty target that stalled during its resync became in sync with blocks that had been trimmed. | Reading the new rewind of the resync's cursor; then a unit test. No run had reached it. | The second pass sent no discards for base 0, although the joiner already had blocks of extents that the cursor had not finished. | After a rewind, discards are sent for base 0 too. |

Errors of the new checks, each replaced by a rule that the documents support:

| Reported | Cause | Change |
|---|---|---|
| 57 false fences | The partition had put all servers with four hosts, so the other 60 were the ones cut off. | The side without the monitors' majority may be fenced. |
| 11 false fences | A node reaches a moved peer without its proxy until it restarts. A cut of all hosts then hit only the restarted ones, which were exactly those fenced. | Every node restarts cleanly after a move. |
| P7 and P3, in the builds without a rule | A client that lost its lock closed the disk, and the host had flushed and forgotten it before the fence. | Its reopen is a new session. If that succeeds, all of its earlier writes must be saved. |
| 20 false fences at a load average above 60 | Probably proxies without CPU time: the monitors also lost each other, and the fenced hosts had the same links on one proxy process. Nothing recorded it then. | Proxies record their stalls. A fence that only stalls explain is counted and printed, but passes ([review-audit](review-audit.md) narrowed this). With six proxy processes instead of four, the next such fences hit every sixth host instead of every fourth, during recorded stalls. |

### Runs

All had the default timeouts. One machine: 64 hosts, with the stores in memory, on 32 cores that other
work overloaded. Separate machines: 3 monitors, 2 targets, 16 hosts on 4 machines, and an observer.
The runs are of development versions, and all precede the second fix.

| Run | Faults | Requests | Fences | Violations |
|---|---|--:|--:|---|
| One machine, 10 minutes | 240, with 3,131 compaction passes | 1,491,045 | 180 | None; 68 errors of the check |
| One machine, 10 minutes | 166 | 1,187,154 | 265 | 10, all the first finding; 20 errors of the check |
| One machine, 10 minutes | 149 | 1,056,879 | 246 | None |
| One machine, 15 minutes, after the first fix | 263 | 1,696,401 | 438 | None; 10 fences during stalls of the proxies of up to 1.5 s |
| One machine, 16 hosts, 7 minutes, with six data shards | 169 | 387,469 | 175 | None |
| Separate machines, 17 minutes | 33 power losses, of which 8 hit all but the observer; 24 partitions, 18 pauses, 2 machines replaced | 1,377,804 | 201 | None |
| Separate machines, 15 minutes | 26 power losses, of which 6 hit all but the observer; 24 partitions, 8 pauses, 2 machines replaced | 1,166,900 | 156 | None |
| Simulator, seeds 1,000,001 to 1,025,000 and 1,100,001 to 1,108,000; 0.2 s of CPU each | | | | None |

### The final check

The setups are those above, with six data shards. Two fixes each restarted a part of the check, so the
results are from three commits. **The last one, 2c2250e, had only 15 minutes on one machine, and no run
on separate machines.** Since 31634a9 it adds the second fix below, receive buffers for replication
links, and the pacing of a scrub.

| Commit | Run | Faults and operator actions | Requests | Fences | Without an injected fault | Violations |
|---|---|---|--:|--:|--:|---|
| 94f5ed4 | One machine, 30 minutes, seed 100 | 761 | 5,898,711 | 1,096 | 0 | None |
| 94f5ed4 | Separate machines, 19 minutes; ended for the first fix | 29 power losses, 34 partitions, 10 pauses, 2 machines replaced | 1,556,613 | 176 | 0 | None |
| 94f5ed4 | Seeds 2,000,001 to 2,100,002 | 2,118,811 | 314,857,126 | 434,080 | | **Seed 2033239** |
| 31634a9 | One machine, 30 minutes, seed 101 | 726 | 5,686,486 | 1,109 | 0 | None |
| 31634a9 | Separate machines, 31 minutes | 44 power losses, of which 9 hit all but the observer; 49 partitions, 21 pauses, 4 machines replaced | 2,492,508 | 268 | 0 | None |
| 31634a9 | Seeds 3,000,001 to 3,100,002 | 2,117,724 | 314,451,758 | 434,876 | | **Seeds 3049439 and 3057759** |
| 2c2250e | One machine, 15 minutes, seed 102 | 355 | 2,836,078 | 426 | 0 | None |
| 2c2250e | Seeds 4,000,001 to 4,100,002 | 2,126,153 | 315,019,748 | 433,650 | 0 | None |

[bugs-replication](bugs/replication.md) has the causes of the three failures.

| Seed | Violation | State at 2c2250e |
|---|---|---|
| 2033239 | A pending hand-over made a target with an old disk the primary, which lost saved writes (P1, P2). | Fixed by 31634a9. The seed reaches the same state, and the old disk is excluded. |
| 3057759 | An old disk passed the proof by hosts and overwrote its running peer, which lost saved writes (P1, P2). | Fixed by 2c2250e; the seed waits for `force`, and loses nothing. With the peer down, the documented limit remains. |
| 3049439 | Two full stores never became redundant again. No data was lost. | Open at that commit; fixed later ([bugs-replication](bugs/replication.md#a-lowered-quota-was-released-before-the-backup-knew)). |

Each failure occurred once in 300,000 seeds, and the hand-over's bug had passed an earlier range of
100,000. One clean range therefore does not exclude further bugs of that rarity. No run of real
processes found any of the three.

Two errors were in the harness, and both are fixed. A proxy once read the configuration while it was
being rewritten, and closed one connection. The rule for stalls added up those of all proxy processes,
so one short stall of the machine still excused a fence; no run above needed that excuse.

### The check after the last fix

Between 2c2250e and this check, two larger ranges of seeds found more bugs. The `bugs-*.md` files have
each of them.

| Commit | Seeds | Failures |
|---|---|---|
| 4361cb4 | 1.1 million from 5,000,001 | 14: 2 lost saved writes, 4 false fences, and 8 that did not recover |
| af4f079 | About 950,000 from 10,000,001, a fifth of them with `--faults old-disks` | 2 false fences, fixed by f7c52d7 |

A reader who wrote none of the code then compared the requirements and the manual with
`docs/guarantees.md`. The map lacked nine promises, about exclusions, overload, floods, silent hosts,
resyncs, full stores, `disk release`, `status`, and the connections of one process. Each already had
tests. All three runs are of 5be06b1, with the setups above and new seeds, and each ran once.

| Run | Faults and operator actions | Requests | Fences | Without an injected fault | Violations |
|---|---|--:|--:|--:|---|
| One machine, 30 minutes, seed 540014 | 725, with 14,229 compaction passes | 6,126,017 | 911 | 0 | None |
| Separate machines, 31 minutes | 38 power losses, of which 7 hit all but the observer; 51 partitions, 23 pauses, 2 periods of packet loss, 2 of a slow disk, 4 machines replaced | 2,726,334 | 244 | 0 | None |
| Seeds 20,000,001 to 21,000,000 | 20,915,500 | 3,177,828,819 | 4,194,661 | 1 | **Seed 20696501**, a false fence |

No node crashed, and no proxy stalled. On the separate machines, `check` ended with 0 problems and 7 of 7
equal shards, and `scrub` had nothing to repair.

**Seed 20696501 was open at that commit; 42531b6 fixes its cause.** It violates no data guarantee. The cause was traced with gdb, with an
unchanged trace hash:

- host-0 had up to 100 ms of delay to the targets, which the checker does not count as a fault of that
  host. Its new connection for shard 2 had a window of 10,523 bytes, and so carried about 125 KB/s.
- After a hand-over the host reclaimed its locks, and resent about 230 KB of dirty blocks. Its pings
  were queued behind them.
- `BlockerTracker` counts only complete messages. It saw none for 1.5 s although bytes kept arriving, and
  reported that the host made no progress.
- 42531b6 counts part of a message as progress. The checker is unchanged.

Two other outputs of the run on one machine needed an explanation:

| Output | Explanation |
|---|---|
| 35 hosts were "not ready after 10s". | All were started in six episodes in which the monitors had no quorum, or both targets were down. |
| One open failed with `EINVAL`. | A client that was already stale reconnected while every host was being killed. The error is probably libnbd's own, for a connection that ends in the handshake. |

### The repeated check

Two fixes followed 5be06b1: 42531b6 and a524d52. All three runs are of a524d52, with the setups above
and new seeds, and each ran once.

| Run | Faults and operator actions | Requests | Fences | Without an injected fault | Violations |
|---|---|--:|--:|--:|---|
| One machine, 10 cores, 30 minutes, seed 362116 | 663, with 10,913 compaction passes | 5,126,613 | 949 | 0 | None |
| Separate machines, 31 minutes, seeds 828434 and 930267 | 41 power losses, of which 6 hit all but the observer; 42 partitions, 23 pauses, 2 periods of packet loss, 2 of a slow disk, 4 machines replaced | 2,827,639 | 208 | 0 | None |
| Seeds 22,000,001 to 23,000,000 | 20,933,445 | 3,181,502,507 | 4,211,765 | 0 | **Seed 22857239**, saved writes lost |

No node crashed. A proxy stalled twice, and no fence needed that excuse. On the separate machines, the
31 minutes include three intervals between fault plans, the longest of 102 s; `check` ended with
0 problems and 7 of 7 equal shards.

**Seed 22857239 was open at that commit; f3c855c [fixes its cause](bugs/replication.md#a-late-exclusion-hid-the-only-current-copy).**
A counter reads 93 after the increments to 94 and 95 were acknowledged. The
times are from its log and from gdb, with an unchanged trace hash:

| Time | Event |
|--:|---|
| 22.62 | target-0 is paused until 24.05. The disks of both followers stall until 28.38, so no view commits. |
| 23.32 | target-1 ends its sessions with target-0 after `target_timeout`. |
| 24.05 | target-0 resumes, and increments are acknowledged again. |
| 24.255 | The injector copies target-1's disk. The increments to 94 and 95 follow. |
| 24.298 | Both targets lose power, and target-1 gets the 43 ms old copy. |
| 24.41 | All five hosts and the leader are killed. |
| 28.40 | target-0 is still absent. target-1 is "proven current by the hosts", and serves as the only in-sync target. |

The final state is the limit that `docs/membership.md` states: the only in-sync target has a copy less
than 1 s old, every host has stopped, and the other target is down. But the injector replaces a target's
disk only while the last view that it saw has two in-sync targets for every shard, so the lost writes
probably had two copies. The likely cause, verified later, is that an exclusion requested at 23.32 committed
only at 28.40, after replication had resumed. Neither the product nor the checker was changed.

### The check of aed6d1c

Since a524d52 the code has gained the fix of that seed, a fence for a holder whose sessions keep being
reset, and four changes against false exclusions. Two other seeds had shown errors in the tests, so one
rule of [both checkers](single-writer.md#a-failed-write-outdated-a-read-an-error-in-the-test) and the
[simulator's override](bugs/membership.md#the-run-forced-the-target-with-the-older-log-an-error-in-the-test)
changed before this check.

Another reader who wrote none of the code compared the requirements and the manual with
`docs/guarantees.md`. The map lacked twelve promises that already had tests. One more had no test, the
failover of a target with one stuck data thread. It now has one, in which the longest stall is 1.75 s.

All three runs are of aed6d1c, and each ran once. The seeds of the first two were drawn at random.

| Run | Faults and operator actions | Requests | Fences | Without an injected fault | Violations |
|---|---|--:|--:|--:|---|
| One machine, 10 cores, 30 minutes, seed 457780 | 685, with 11,471 compaction passes | 5,519,891 | 1,097 | 0 | None |
| Separate machines, 32 minutes of faults, seed 583602 | 61 power losses, of which 11 hit all but the observer; 49 partitions, of which 17 were one-way; 44 pauses, 9 kills, 4 periods of packet loss, 4 of a slow disk, 4 old disks, 4 machines replaced | 4,063,790 | 384 | 0 | None |
| Seeds 30,000,001 to 30,100,000 | 2,093,281 | 318,024,740 | 421,901 | 0 | None |

**This range is a tenth of the last two, each of which had one failure.** It would probably miss a bug of
that rarity. No seed reached `shard.stalled_session`, so the random runs say nothing about the new fence.
The next 60,000 seeds, run after this check, had no failure either.

On the separate machines, up to three faults overlapped, and four pauses of hosts lasted 30 s. Three of the
old disks returned from a power loss of every machine. The shim removed `O_DIRECT` in 87 of the 110 starts
of a server. The load was stopped 11 minutes after the last fault, so only about 2.9 million of its
requests are from the period with faults. `check` ended with 0 problems and 7 of 7 equal shards, and
`scrub` had nothing to repair.

No node crashed. The run on one machine had these other outputs:

| Output | Explanation |
|---|---|
| 13 hosts were "not ready after 10s". | They were started in two episodes in which both targets were paused, once with all monitors. |
| One open failed with `EINVAL`. | A client that was already stale reconnected within 4 ms of the start of every host's clean stop. As before, the error is probably libnbd's own. |
| Proxies stalled 4 times, for up to 0.3 s. | No fence needed that excuse. |

### The check with outages

This check is model-labelled, by a model that wrote none of the product. It follows the exact floor, cold
starts, rollbacks, the store guards and the client summary. `long_run_outages.py` adds seven faults of those
kinds. None needs `force`, so no data rule of the checker is relaxed. Its one new rule is that a process that
had used a host may be stale for every disk after that host has crashed and lost its registry.

As a control, three outages ran against a6518d9 with 4 hosts, with complete power cuts and without the
assertion on `status`. The first versions of two of them found nothing there.

| Outage | First version | Last version |
|---|---|---|
| Lost registry | P1, P3, P7 | Unchanged |
| Old disks on all monitors | Nothing: a fail-back before the power cut probably exposed the old view | P1 and P4 in 2 of 2 runs |
| Old copy of the only in-sync target | Nothing in 3 runs: waiting for the clients' flushes made the copy 1 s old, which the old floor exposed | P1 in 2 of 2 runs |

Each run below ran once, with the default timeouts. They shared 10 cores of a machine whose load average was 10
to 135, mostly from other work. The stores were in memory, except for seeds 84202, 84203 and 759327. A star marks a
run whose only operator actions were outages. Only the last two runs had the last version of all outages.

| Source | Seed | Hosts | Minutes | Faults | Of those, outages | Requests | Fences | Violations |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 47c74be | 83101 | 32 | 5 | 118 | 0 | 545,329 | 216 | None |
| 47c74be | 83501 to 83503* | 6 | 4 each | 167 | 39 | 458,073 | 87 | None |
| c746100 | 84201* | 32 | 7 | 69 | 16 | 506,878 | 182 | None |
| c746100 | 84202* | 6 | 7 | 99 | 20 | 177,968 | 45 | None |
| c746100 | 84203 | 8 | 7 | 115 | 6 | 191,927 | 71 | None |
| c746100 | 84204* | 4 | 7 | 83 | 19 | 143,547 | 23 | None |
| 7db6a38 | 833774 | 64 | 15 | 198 | 15 | 1,890,516 | 536 | **3 refused opens** |
| 7db6a38 | 759327 | 8 | 15 | 310 | 22 | 552,679 | 144 | None |
| 7db6a38 | 557979 | 12 | 15 | 291 | 16 | 589,571 | 179 | **26 refused opens** |
| 7db6a38 | 90401* | 6 | 10 | 167 | 37 | 184,656 | 101 | None |
| f6b7d55 | 300820 | 64 | 8 | 120 | 7 | 1,103,366 | 289 | None |

No run violated a data guarantee, no node crashed, and every fence had an injected fault. One open of a stale
client failed with `EINVAL` while its host was being killed, as in earlier checks.

**The refused opens were an error in the test.** In both runs, a power cut of every machine followed a `force`, by
22 and 16 s. The harness deletes the runtime directories, and restarts the clients before the hosts. A host
that had not renewed its client summary since the `force` then refused every older process, as `docs/nbd.md`
specifies. That sequence alone gave 15 such refusals on 16 hosts.

An excuse in the checker would need each process's start time and each summary's age. The harness now opens a
disk on every host after its `force`, and the checker is unchanged. The same sequence then had no refusal. The long
run no longer reaches a lost registry with an unreliable summary; `client_registry_test.cpp` covers that.

### Not covered

- The long run has no damaged block, no `force` that loses a saved write, and no client that is a VM or a copy tool.
- Torn writes and clock drift: only the simulator has them. Five monitors likewise.
- The tests for crashes during replay, resync, fail-back and compaction wait until `status` or a
  counter shows that phase, but do not control the step at which the process dies.
- The load is light, 2,500 to 3,400 requests per second on one machine, with one in flight for each
  client. A joiner never has a backlog of 64 MiB, and no store is full.
- The history does not show the order of lock grants, the cause of a lost lock, bit clear, or a flush
  on another connection. `tests/cluster` has a test of each but the first, which is a unit test.
- On separate machines, machines with hosts lose power but are not replaced, because they hold the record.

## The check of the generational store

A model-labelled check of f163d2b ran the long run's load for 20 minutes in three configurations: stores of 128 and 256 MiB at 90 to 94% of
their capacity, with 141 crashes of one target, 170 of both, and 341 power losses. There was no violation in 1,240,457 requests. It filled
22,480 segments, and no block was repaired from the peer; each replica alone then served a full read-back.

It noticed dropped syncs, and a checkpoint without its sync. It did not notice dead runs that were filled before their checkpoint;
only `CompactorTest` does. `run-long` itself ignores the repair counters, so it would pass a store fault that the peer repairs.
Six times a rejoining target of equal size reported a full store, and recovered by itself.

## The check of attachments and pairs

This check of commit 31892c4 is model-labelled, and its author wrote none of the product. It is short: 4 cores
of a busy machine, with the stores in memory.

Three single-writer disks of the long run now change hands by `attach --force`, or by `attach --from` and then
`handover` or a first write. Plain clients compete for two more. `test_checker.py` has a violation of each new rule:

| Promise | The checker rejects |
|---|---|
| A takeover ends the older attachments and saves their writes | Any later success, or the loss of a completed write |
| A successor does not disturb the owner | An error of the owner before the handover starts |
| A successor is stale only for a cause | An error without a takeover, or a fault of its own or its predecessor's host |
| A connected plain writer is never displaced | An error of that writer that only another client's write explains |
| A waiting first write fails after the other's write, or after 30 s | An error without either, or a later success of a client that failed before 30 s |
| A failed write takes no effect after its error | Such a write. The exception for writes that failed at a fence is deleted |

| Run | Requests | Faults | Lost writes or wrong answers |
|---|--:|--:|---|
| `test_long_run`, 3 parts, 4 times | 317,950 | Each operator action and outage 4 times, and 16 episodes | None |
| `run-long --hosts 6 --duration 100 --seed 1731` | 67,801 | 33 | None |
| A pipelined recorder outside the repository, 2 pairs, `attach --force`, 5 runs of 35 to 40 s | 599,461 | 227 | None |

The checker of the last row rejected 56 of 80 randomly altered records, and some of each of 8 kinds. Not every
alteration is a violation. An error of the script ended part of the fault injection early in two of its runs.

- **Unexplained:** in one run with 2 pairs, two unlocks on one host took 5.1 and 5.2 s while no fault was active. Both succeeded.
- **An error of the test:** a host that has lost its runtime directory answers a token with "unknown export". The client
  took that for a missing socket and reconnected forever. It now records a refusal.

Not checked: `attach --after`, `--read-only`, `--from plain`, a handover by `detach`, attachments of shared disks,
lock tokens, and upgraded stores. With 2 pairs also `--from`, replaced stores, `force`, and adding a pair.
No load has a writer that stays idle for 30 s.

## The check of resumption, snapshots, moves and spares

This check is model-labelled, and its author wrote none of the product apart from the five fixes below, which nobody else has reviewed. It used two
pipelined recorders outside the repository, on 4 cores of a machine whose load average was about 100, with the stores in memory.

- **VMs.** Four VMs have two attached disks each, dense or sparse, and up to 64 requests in flight on each. They reconnect and repeat
  requests as QEMU does. The clusters have 1 to 3 pairs, up to 2 spares, and random cache sizes and `min_copies`; two of five have full stores.
- **Plain clients.** Shared, hot, sparse and single-writer disks, with atomic operations and locks, while snapshots are created and merged below them.

The faults are kills, repeated kills, kills during a clean stop or a change of the token file, pauses, power losses, cuts, packet loss, resets, slow links and
disks, failed writes, `host fence`, drains, lost runtime directories, old and empty disks of targets and monitors, and targets that stay dead until a spare replaces them.
Each run ends with `check`, `scrub` and a scan of all data, which each replica serves alone unless `min_copies` is 2.

| Promise | The VMs' checker rejects |
|---|---|
| An attachment that continues after a crash, fence, restart or move has lost nothing | Any read but of the newest acknowledged or a concurrent write |
| A handover, and a `detach` followed by `attach --after`, save every write | The same, on the next host |
| P1, P5: a takeover after a fault loses only unsaved writes, and none without a fault | A value from before the last flush or `FUA`; a value that changes later |
| P3, P7: a stale attachment stays stale | A success after an error, or of the old token, which keeps trying for up to 5 s |
| A second start is refused, and no attachment fails without a cause | Either, without a fault of the owner's host |
| A snapshot of two disks is of one instant | A missing completed write, a later write, or a write without one that had completed before it |
| A snapshot never changes, and a stream reproduces it | Two scans that differ |
| A rollback or a clone has the snapshot's content | Any other read of the restarted VM |
| A dirty bitmap lists every change | A clean block that differs |
| P8 | A cell that is torn, or of another disk or offset |

| Commits | Recorder | Runs of 35 to 45 s | Requests | Faults | Lost writes or wrong answers |
|---|---|--:|--:|--:|---|
| Earlier ones of this release | VMs | 129 | 11,585,394 | 5,495 | **One run**, below |
| | Plain clients | 40 | 2,937,187 | 1,895 | None |
| d63c440a, with all fixes | VMs | 35 | 2,788,103 | 1,563 | None |
| | Plain clients | 8 | 608,824 | 377 | None |

| The VMs' runs | Resumptions | Moves | Migrations | Restores | Snapshots | Rollbacks | Clones | Streams | Replaced targets | Growths to five monitors |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| All | 5,736 | At least 6,534 | 1,132 | 711 | 4,345 | 375 | 291 | 844 | 58 | 11 |
| Of d63c440a | 1,023 | 688 | 218 | 171 | 1,002 | 99 | 67 | 245 | 20 | 5 |

**The checker can fail.** A host that does not record blocks in its crash log, and one that resumes after a fence with dirty data, each gave wrong
reads in their first run, of 12 and 25 s. Of 33 randomly altered records it rejected 30, and some of each of 7 kinds. Not every alteration is a violation.

### What it found

**Saved data became zeros**, in one run of c3318f31. A VM wrote parts of two blocks while another host merged a deleted snapshot into the disk's head, and that host was killed.
A merge copies the head's blocks into the parent, empties the head's extent, and only then replaces the map entry. After a crash in between, reads find the copies. But the write had
already found its blocks in the head, and had released its pins before it wrote. It then modified absent blocks, whose other bytes became zeros and hid the copies.

Partial writes, partial zeroing and atomic operations now keep the head's map block pinned from the lookup until their end. Holding the pin around the existing write was rejected untried: that write pins
the block again, which could wait behind the merge's recall. `MergeCrash.PartialModificationsKeepTheRestOfTheirBlocks` fails without the fix, for a write and for zeroing, but only with blocks that must be copied first,
whose round trip lets the recall arrive. It has no atomic operation. `snapshot_crash_test.cpp` had missed the bug because its VM writes only whole blocks. At one failure in 129 runs, the 35 later runs alone would not show that it is fixed.

The other four lost no data. The checker permits a stale attachment after any fault of its host, so it missed the first two. They appeared once
two further runs had only host crashes with prompt restarts, and counted every stale attachment: 14 in 72 faults, and after the fixes none in 82.

| Bug | Cause and fix | Test |
|---|---|---|
| A second crash just after the join made every attachment stale | The new epoch replaced the drained crash log before the registry was saved. The drain's result is now saved before the join, under the old revision | `test_attachment_survives_a_second_crash_just_after_the_join` |
| Repeating `disk move` after a host's crash, as the manual says, made the VM stale | Another host moved the disk as a closed one. A move now refuses a disk whose owner's host is fenced, until that host returns or `host fence` revokes its clients. A move that starts and commits between the host's join and the resumption is still possible | `test_disk_of_a_crashed_host_moves_only_after_host_fence` |
| A VM that reconnected during a move's commit was refused once | The handshake did not route a token again. The simulator found it too | `InterruptedCommits.AttachmentResumesInThePairOfItsDisk` |
| A clean stop ended with an error after 60 s | A `detach` waited for an epoch, which a stopping host never starts | `test_stop_ends_a_detach_that_waits_for_an_epoch` |

**Unexplained:** in one run, a trim and an unlock of shared disks took 8 s without a fault, with seven clusters on the 4 cores. They ended within 0.4 s of a resync, which slows writers and is the probable cause.

**Errors of the recorder**, which caused the other findings: in five runs it expected a VM's old token to be stale after the VM had changed to clones, and in three its last scan
could not start. The plain clients' checker also had to permit `ENOSPC` for a trim of a disk with snapshots, as the manual does.

Not checked: the rates of disk limits and of the fair scheduler, whose code did run; any time bound; attachments of shared disks, `--read-only`, `--from plain`, aliases and
proxies; `pair remove` and added pairs; `force`, damaged blocks and a full runtime directory; upgrades; real disks. Plain clients had one run with moves, in which one move completed.
The VMs never write one block from two requests at once, and zeros are not unique.

## The check of release 0.3.0

This check is model-labelled, and its author wrote none of the product. It extends the two recorders of the previous section. Three or four
clusters at a time ran on 6 cores of a machine that other work overloaded. Each run had 40 s of faults.

| Commits | Runs | Requests | Faults | Lost writes or wrong answers |
|---|--:|--:|--:|---|
| Earlier commits of this release | 383 | 34,982,061 | 20,776 | None |
| 8d745345 | 136 | 12,095,488 | 7,712 | None |

8d745345 has the product code of the code freeze. Six more runs of d4d5c66a used AddressSanitizer, without the disk faults, and had no finding.

| Subject | All runs | 8d745345 |
|---|--:|--:|
| Resumptions | 7,817 | 2,009 |
| Migrations and restores | 1,804 | 436 |
| Moves of VMs' disks | 6,814 | 1,591 |
| Snapshots of VMs | 6,405 | 1,616 |
| Rollbacks to snapshots, and clones | 801 | 209 |
| Targets replaced by spares | 78 | 23 |
| Growths to five monitors | 45 | 13 |
| Attachments of shared disks | 6,417 | 1,610 |
| Their handovers | 1,445 | 407 |
| Scans through read-only attachments | 5,082 | 1,364 |
| Attachments behind `socat` | 4,873 | 1,191 |
| Episodes with `force` of a target or of monitors | 99 | 34 |
| Rolling upgrades | 29 | 5 |
| Key rotations | 37 | 13 |
| Runs with the stores on a real disk | 40 | 10 |
| Runs under overload | 31 | 9 |
| Runs with full runtime directories | 9 | 4 |

Requests start and end at odd bytes or at multiples of 512, also in sequential streams. An overloaded run offers about four times the usual rate, and delays each disk
request by 10 or 15 ms. Upgrades and key rotations follow the manual while the other faults continue; the next release is `fencevol-next`.

| Promise that is new in this check | The checker rejects |
|---|---|
| A write through a proxy or to a write-through disk is saved at its reply | Its loss at any later fault |
| A handover or a detach of a shared disk saves the earlier writes | Their loss at a later fence |
| A read-only attachment writes nothing, excludes an owner, and never reads a changed disk | A write; an owner's `attach` without a fault of the readers' hosts; a success after `attach --force` |
| Faults of targets and monitors cost a VM no write and no attachment | Either, in runs without a fault of a host |
| After `force`, the writes that were saved in sync remain, and after a rollback all clients are stale | A read that misses one; a later success |

### Time bounds

These runs inject one fault at a time into a healthy cluster with 4 hosts. The stall is the longest read, write or flush of a shared disk on the other hosts.
The last row shows what the machine's load adds, which is more than the bounds of a drain and a monitor allow. So those two bounds are neither confirmed nor refuted.

| Fault | Count | Median stall | Longest | Bound |
|---|--:|--:|--:|---|
| Killed target | 41 | 49 ms | 132 ms | 0.5 s |
| Paused target | 37 | 732 ms | 895 ms | 1.2 s |
| Cut-off target | 41 | 722 ms | 817 ms | 1.2 s |
| Drain | 39 | 23 ms | 114 ms | 100 ms |
| Killed monitor | 27 | 21 ms | 183 ms | None visible |
| Killed host | 33 | 1,425 ms | 1,559 ms | 2 s |
| Paused host | 48 | 1,456 ms | 1,540 ms | 2 s |
| No fault, for comparison | 38 | 22 ms | 504 ms |  |

### Can it fail?

Of 120 altered records it rejected 101, and some of each of 15 kinds. Not every alteration is a violation. Four builds each lacked one rule:

| Removed | Result |
|---|---|
| The commit of a write-through write | Wrong reads in 3 of 4 runs |
| An owner's test for read-only attachments | Missed in 4 ordinary runs, where a recent fault of the readers' hosts is the likely excuse. Reported in 2 of 3 runs without faults of hosts, which were added for this |
| The first commit of a shared disk's handover | Nothing in 24 runs. A direct experiment showed that this build still saves the write, so that rule of the checker has not been shown to fail |
| The fix of the interrupted merge, d63c440a | **Nothing in 7 runs** with frequent merges and crashes. Random runs rarely reach that window, so only the `MergeCrash` tests guard it |

### Review of the earlier fixes

The five fixes of the previous section were read against their callers, and no defect was found. A move that commits between a host's join and a resumption
was still possible then; 41bf36fd has addressed it. The review closed three gaps in the tests:

- `MergeCrash` now has an atomic operation, and runs each kind of modification in every round. All three fail without the fix.
- After 2ce9189d, the three rewritten prefetch tests called the prefetch directly. Other tests cover the detection of streams, but none of them checked that the prefetch of a shared disk
  leaves another host's locks alone. `SharedDiskPrefetch.LeavesTheLocksOfAnotherHostInPlace` does, and fails without that rule.
- Half of the simulator's seeds with a full store had given up the forced loss for snapshots. They now run once with each. Seeds 1 to 1,000 pass.

### Findings that were not bugs

| Reported | Runs | Cause |
|---|--:|---|
| False fences, or a success after a fence | 3 | The analysis mixed the epochs of two pairs. One record passes with the correction; the other two were deleted before they could be checked again |
| Wrong reads after `force` | 1 | The monitor's log had suppressed the rollback's event, and the analysis guessed its time 0.2 s too late. With the command's start as the bound, the same record passes |
| Data after a shrink | 1 | The shrink ran while the forced target was down, so the rollback undid it, as documented. The recorder had taken it for a saved trim |
| A refused reconnect | 2 | The proxy had not yet closed the old connection. The manual says so, and the client now repeats it |
| A write of an exited client after the next open | 1 | The checker took an attachment's connection for an open. Its `attach` had begun before that exit |
| No recovery after `force` of a monitor | 2 | The script forced one monitor, and the manual requires a majority |
| A failed `pair reopen` | 1 | The script passed `--timeout`, which that command lacks |
| `scrub` left blocks unrepaired | 1 | Another fault had excluded the damaged target. The final `scrub` passed |
| A proxied client hung | 1 | With `-b 262144`, `socat` blocks in a write to the host and so forwards no reply, while the host waits for its replies to be read. A replay of those requests hung 6 times of 6 with that option, and never with the default buffer or without a proxy. The later runs use the default |
| A host exited at its start | 1 | Its runtime directory was full, as its error said |
| A request took 5 to 6 s without a fault | 2 | One was the flush of an overloaded run. In the other, five clusters shared the cores, and the waiting clients made slow progress; that cause is not proven |

Not checked: `--from plain` and aliases; proxies other than `socat`; added pairs and `pair reset`; `force` with several pairs or with single-writer attachments;
the rates of disk limits and of the fair scheduler; the bounds on memory, on a resync's volume and on the stall of unrelated I/O; the order of lock grants; the OpenStack drivers.
`pair remove` rarely completed, probably because most VMs have snapshots. The real disk is a virtual one, and its power losses are emulated as in memory.
The upgrades from earlier releases have [their own test](../docs/internals/testing.md).

## The final check of release 0.3.0

This check is model-labelled, and its author wrote none of the product. It repeats the previous section's recorders, and adds a third for `force`, `pair reset` and exports.
Four to seven clusters at a time ran on 6 cores of a machine with a load average of 60 to 140. Each run had 40 s of faults. **No run lost a saved write or gave a wrong answer**,
beyond what the manual permits after `force` and `pair reset`. 57748c43 has the product code of the code freeze. Faults include drains and changes of monitors.

| | Earlier commits, from 74f3860b | 57748c43 |
|---|--:|--:|
| Runs | 326 | 160 |
| Requests | 20,264,191 | 8,309,520 |
| Faults | 13,991 | 6,954 |
| Resumptions | 3,242 | 1,270 |
| Migrations and restores | 727 | 362 |
| Moves | 6,741 | 2,471 |
| Snapshots of VMs | 1,936 | 752 |
| Rollbacks to snapshots, and clones | 253 | 120 |
| Targets replaced by spares | 15 | 16 |
| Empty and old drives of targets and monitors | 420 | 230 |
| Requests that failed with `ENOSPC` | 405,408 | 143,730 |
| Additions of monitors | 169 | 87 |
| Removals of monitors | 98 | 44 |
| Monitors replaced at another address | 94 | 62 |
| Added pairs | 48 | 11 |
| Episodes with `force` of one of several pairs, beside moves | 202 | 78 |
| Resets of a pair, beside moves | 81 | 23 |
| Disks that then returned as `restored` | 83 | 33 |
| Copies that were kept as `unverified` | 114 | 47 |
| Episodes with `force` of monitors | 42 | 17 |
| Restarts of a target behind a link of 8 to 80 Mbit/s | 182 | 94 |
| Completed exports of disks with a writer | 997 | 208 |
| Seconds at 85% or more of a rate limit | 632 | 186 |
| Runs with mostly partial writes and a 4 MiB cache | 34 | 10 |
| Runs with frequent trims of shared disks and paused hosts | 11 | 3 |
| Runs with frequent reuse of extents | 31 | 9 |
| Runs with the stores on a real disk | 9 | 6 |
| Rolling upgrades and key rotations | 4 | 10 |

| Promise that is new in this check | The checker rejects |
|---|---|
| `force` or a reset of one pair costs the disks of other pairs nothing | A lost saved write, a missing disk, or a stale attachment |
| A forced pair keeps what was saved in sync, also under the name `restored` | An older value, or a missing disk that had arrived before that time |
| Only the name `unverified` may hold an unfinished copy | Any such content under another name, and foreign data under every name |
| A completed export is of one instant | An image that equals no state between its start and its end. Within seconds of a stale attachment, each cell is checked alone |
| A disk's limits hold on every host, and after a move | A second with more than the limit, the burst of 100 ms, one or two requests, and 2% |

### Can it fail?

Of 285 altered records it rejected 218, and some of each of 20 kinds. Not every alteration is a violation. With the recorded limits lowered by 20%, it rejected 21 seconds
of a run that had 32 near a limit. Five builds each lacked one rule:

| Removed | Result |
|---|---|
| The name `unverified` for an unfinished copy (K790) | A copy of mostly zeros in at least 1 of 8 runs. Only the last runs aimed their faults at a running move |
| The renaming of a disk that `force` has restored | Wrong reads in 3 of 8 runs |
| The test for mapped blocks, before a grant reports an empty extent | Foreign or outdated data in 3 of 3 runs |
| An export's test for changes | Images of no instant in the first run |
| Only the test for changes that spares an export's second read | **Nothing in 11 runs.** The write revision reports the same writes, so that rule of the product has not been checked |

### Findings that were not losses

| Reported | Runs | Cause |
|---|--:|---|
| Outdated reads after `force` of one pair and a reset of another | 2 | The disk had moved from the forced pair to the reset one. It returned under its own name, with everything that was saved in sync. The checker had considered only its last pair; both records pass with the correction |
| Data after a shrink | 1 | The rollback undid it, as in the previous check. The analysis now dates a shrink by its start, and the record passes |
| `scrub` left blocks unrepaired | 2 | Another fault had excluded the damaged target. The final `scrub` passed |
| A store used its second superblock | 1 | A stop had interrupted its format |
| Writes took 4.4 s after the last fault | 1 | They ended 0.2 s after a resync that had begun on a link of 40 Mbit/s. The limit on writers during a resync is the probable cause, but it is not proven |

**Open, on 57748c43:** in one run, two writes to a contended block of a shared disk took 10.7 and 15.4 s without a fault. A resync of their pair ran for more than 25 s, and the longer write ended 0.4 s
after it. Their client had 200 requests in flight, and its other requests kept completing at several hundred a second. The cause is unknown; the overload or the limit on writers during a resync may explain it.

Not checked: any time bound, since the machine was overloaded; that a trim fences no paused reader, because every client here also writes; a lower bound on a limited disk's rate, and the
fair scheduler; `force` or a reset of several pairs with snapshots, shared disks or `min_copies = 2`; imports under faults; `--from plain` and aliases; the bounds on memory and on a resync's volume; the order of lock grants; the
OpenStack drivers; separate machines. Power losses are emulated. The third recorder has one request at a time on each disk. The earlier commits' runs also retired pairs, a command that was reverted before the freeze.

## Release 0.4.0 at full size

**The question for a borrowed machine.** Do the promises hold with 64 hosts and 2,400 disks, at the highest load that 32 cores carry, while nodes fail? The development machine has 8 cores, and the earlier
histories of this release did not reach a high load. One machine of 32 cores is the smallest that carries the main job.

This check is model-labelled, and its two authors wrote none of the product. The second reused the first's recorder and checker, with new seeds. **No run showed a lost saved write or a wrong answer
of release 0.4.0**, beyond what the manual permits after `force`. No later commit than 55b5f8d6 was run, so the fix of K1760 in 9f8ccecc was not.

The clients shared the machine with the nodes. At full size, most disks have about 1 MiB. The drive is a virtual one, and power losses are emulated. Faults include the restarts of the final scan, 6 in most runs.

| Commit | Runs | Stores | Count | Requests | Faults | Result |
|---|---|---|--:|--:|--:|---|
| 34a49120 | 64 hosts, at 50,000 to 207,000 requests/s | Memory | 6 | 115,473,503 | 554 | K1630 and K1631; one run was the latter's control |
| 55b5f8d6 | 64 hosts and all features, at about 80,000/s | Memory | 1 | 24,281,489 | 140 | Clean |
| 55b5f8d6 | 64 hosts, at 20,000 to 35,000/s | Drive | 1 | 4,878,665 | 39 | Clean record, but no final scan |
| 55b5f8d6 | 3 to 5 hosts: damaged blocks, failed reads, full stores and `force` | Drive | 14 | 2,061,531 | 701 | K830's stalls in one; no final scan in another |
| 55b5f8d6 | 4 hosts and frequent `force` | Memory | 12 | 1,026,453 | 218 | Clean, except three undone shrinks |
| 49ed8567 and 55b5f8d6 | The upgrade of 64 hosts, at about 53,000/s | Memory | 1 | 11,124,658 | 144 | Clean |
| 49ed8567 and 55b5f8d6 | The upgrade of 3 or 4 hosts | Drive | 8 | 3,065,195 | 662 | K904 once, on a host of 0.3.0 |
| 49ed8567 | The control, without an upgrade | Drive | 1 | 188,044 | 78 | Clean |

The second author's 38 runs had 1,098 fences, 2,980 resumptions, 4,957 handovers, 2,938 snapshots, 24,011 lock holds, 618 flipped blocks, 11 intervals of failed reads, 37,754 `ENOSPC` errors and 77 rollbacks.
Only 34a49120 ran six more small histories, which were clean, and the brief's S1 to S4 with the benchmark's own verification. Those passed, but S2 missed its goal of 50 ms for unrelated disks, with 62 and 130 ms;
its baselines stalled for over 200 ms.

The upgrades restarted one node at a time in random order, 373 times. Seven small runs went forward, wholly back and forward again; the other two took only a monitor, a target and a host back. In 331 steps,
SIGKILL replaced the stop, or hit the stop, the start or another node. `upgrade finalize` failed in all 43 calls beside an old node, and succeeded in all 18 others. While old nodes could run, each migration
used `handover` and ended before its host's restart, no VM was restored, and a plain write needed a flush to count as saved.

### Reports, and changes of the checker

| Reported | Cause | Change |
|---|---|---|
| A guest read its own unanswered `FUA` or write-through write, and an older value after its host's crash or fence | P6 excepts a lost writer, and P7 covers only acknowledged writes. The manual did not describe this history | The first author counts these reads instead: 3,493 in the second's runs |
| A success after a successor's timeout, and a stale scan after an outdated runtime directory | Both are documented | The first author excepts them |
| Lost writes of a clone | The script had labelled it write-through | The first author corrected the label |
| Foreign and outdated data after `force`, in 12 runs | It looked like a violation of P8. But the monitors' log had suppressed the rollback's event, and the analysis guessed too late a time, as in the check of 0.3.0 | The start of `force` is the bound. Nine of the records then pass, and three have only the next report |
| Data after a shrink, in 3 runs | Each shrink ran while the forced target was down, so the rollback undid it, as documented. The commands' times confirm that | None |
| On a shared disk, an exited client's write took effect after a later token's trim | K904; that host ran 0.3.0. The record passes if only `attach` counts as an open | None |

### Open

- **K830's symptom recurred.** During a slow resync, with eight clusters on one drive, a write waited 6.4 s and an unlock 4.0 s without a fault. There was no control run.
- In two runs, `scrub --timeout 10s` kept timing out after damaged blocks until the script gave up, so neither had a final scan. The stores had 192 MiB and 2 GiB. See [K1770](bugs/K1770-repeated-scrubs-accumulate.md).
- A target of 0.4.0 restored one batch from its parity after a clean stop of 0.3.0, without injected damage. The record, `check` and `scrub` were clean. The cause is unknown (K1771).
- In the run with all features, 1,035 clients became stale after crashes of hosts. Each failed commit of a crash log found its host already fenced, which is documented; the overloaded script restarted hosts late.

### Promises

**Checked:** P1 to P8; zeros, flushes and the requests of closed connections; the causes of errors and fences; attachments, migrations, restores and resumption; takeovers; snapshots, clones, streams,
dirty bitmaps and moves; lock exclusion and atomic operations; repair from the peer; full stores; `force` with plain clients; spares and changes of monitors; the rolling upgrade and the way back.

**Not checked:** time and memory bounds, apart from stalls above 4 s in the less loaded runs; 150,000 requests/s and S1 to S4 on 55b5f8d6; `force` with VMs or several pairs, and `pair reset`; damage on both targets;
real QEMU, libvirt and OpenStack; `libfencevol`, lock tokens and the order of grants; proxies; copies of open disks; rate limits; key rotation; the package; separate machines.
Only the first author showed that the checker can fail: it detected each of 23 kinds of altered record at least once.
