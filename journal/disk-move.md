# Moving a running disk between pairs

## Problem

Pairs share no log, lock or epoch, so nothing can commit "the disk is now there" in both. A VM's connection, its
attachment and its registry record each belong to one pair. One write to the wrong copy corrupts the disk.

## Options

| Question | Option | Verdict |
|---|---|---|
| Commit point | The destination's activation | Rejected on paper. A settlement could not tell "never activated" from "activated, then deleted or renamed", and would revive the source |
| | `moved` in the source's catalog entry | Chosen. Only the holder of the source's maintenance lock commits, so what the next holder reads is final |
| Where the state is | The disk's header | Rejected. Every search would read headers, and so take locks of running disks |
| | The catalog entry | Chosen. `find_entry()` fails for an unsettled entry, so every existing command refuses it by default |
| Clients | Close the connections, as a restart does | Rejected. A QEMU without `reconnect-delay`, and libnbd, would fail |
| | A new swap of handles inside `ClientHandle` | Rejected. Gates, claims, read sets and crash logs would each need a second life cycle |
| | Pause the connection, close in the source, and reopen from a suspended record | Chosen. It reuses the rules of a restart, which are modelled already |
| Changes | A bitmap test in the write path | Rejected, because every disk would pay for it |
| | Turn off the chain's direct path while a tracker exists | Chosen. The direct path tests one flag, as before, and the pause lowers an existing limit to zero |
| Other hosts' opens | Wait for the move | Rejected. A VM's start would wait for minutes |
| | Abort the move | Chosen. Only an entry that is marked `leaving` costs an open a probe |
| `host fence` | Repeat while any move has begun | Rejected. `pair remove` on another host would starve it |
| | Repeat while the fenced host has a move in an unrevoked epoch | Chosen; `move_fence.pml` |

An open shared disk is refused, because its attachments never resume without a reservation.

`disk_move.pml` verifies in 35,552 states, and each of its seven variants fails. `move_fence.pml` has 1,510 states and two variants.

## Measurements

`bench/measure_move.py`, with the whole cluster and fio on four cores of a machine whose load average was 80 to 200, and stores in memory.
The times varied by a factor of three with that load, so only the pauses compare. The first two columns have two runs, the last three.

| Disk and load | Before: time | Before: pause | After: time and pause |
|---|---|---|---|
| 64 MiB, closed | 0.4 to 0.6 s | | 0.4 to 0.7 s |
| 64 MiB, 2,000 writes/s | 0.3 to 0.5 s | 13 to 17 ms | 0.7 to 1.3 s; 7 to 13 ms |
| 64 MiB, 20,000 to 31,000 writes/s | 1.0 s | 35 to 53 ms | 2.5 to 3.8 s; 8 to 10 ms |
| 1 GiB, closed | 4.1 to 6.9 s | | |
| 1 GiB, 2,000 writes/s | 4.3 to 4.7 s | 13 to 18 ms | |
| 1 GiB, 17,000 to 19,000 writes/s | 7.7 s | 56 to 60 ms | |
| 2 GiB, closed | | | 17 to 30 s |

"Before" flushed the source only in the pause, which then had to commit up to 100 ms of the writer's dirty data, and reached its timeout.
"After" flushes it in every pass. That build also has the host's new write-back scheduler, and the runs did not alternate.

On a disk that other jobs were saturating, 64 MiB took 0.3 to 48 s, and a plain write of 64 MiB through the same cluster 1.3 to 20 s.
Five moves under load paused for 7 to 50 ms there.

The pause's floor is six commits in sequence: the last blocks, their mapping and the header, `moved`, the activation, the owner's resumption, and
the registry's summary. The copy's limit is that of one host's cold reads and writes, which share one thread. Its rate was not tuned.

## Wrong guesses

- **"A crash during the commit may make the attachment stale."** That was safe, but a move then added a way to lose a VM. Both
  registries now get a record first. Each resumes by the ordinary rules, and a search tells the token which one counts.
- **"`force` needs no new rule."** An operator empties a degraded pair, loses its last current target, and forces the old one. That restores
  every moved disk, and the first pair to answer a search won: the test read the outdated disk in both of its cases. A forced pair's answer now counts only if no
  other pair has the name, until a rebuild of its filter has renamed the duplicates. Volume epochs cannot order two forced pairs, so both disks are renamed then.
- **"An outage of the destination can end the command after the commit."** The plain clients then reopened a disk that was still `incoming`, and lost their connections. They now wait.

## Not built

- The source is deleted once both destination targets have committed the copy, without a wait for their floors. I22 covers one old disk.
- A search that finds nothing is repeated once, instead of comparing counters of moves. It misses a disk only if a whole move passes during each of the two searches.
- An emptied pair cannot leave the configuration. That needs holds outside pair 0, and every command and cold start to skip it.
