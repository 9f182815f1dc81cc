# Independent promise check

This check is model-labelled. Its author wrote none of the system, and wrote the checker from the
requirements and the manual before reading the protocol code. `docs/guarantees.md` lists the promises
and describes the suite.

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

## Not covered

- Torn and reordered writes, and clock drift: only the simulator has them.
- The tests for crashes during replay, resync, fail-back and compaction wait until `status` or a
  counter shows that phase, but do not control the step at which the process dies.
- Application locks and atomic operations, five monitors, and more than three hosts.
- That a flush covers the other connections of the same host: the checker credits a flush only to
  its own client.

## Simultaneous kills

`test_force_an_in_sync_target_whose_peer_is_lost` failed once on a loaded machine. The harness sent
SIGKILL to the two targets about 15 ms apart, and the second one correctly took over in between, so the test's
precondition, two in-sync targets, no longer held. A kill of several nodes now stops all of them with
SIGSTOP first. No assertion or timeout changed.
