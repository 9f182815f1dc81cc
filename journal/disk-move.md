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

## Later defects

**A move just after a host's join made a VM stale.** After a fence or a crash, an attachment has neither a claim nor a reservation until it has resumed.
The move refused an owner whose host was `fenced`, but not one whose host had joined again and had yet to resume it. Another host then moved the disk, and dropped the owner.
`SingleMove.DiskStaysForAnOwnerWhoseHostHasJustJoined` pauses the host in that interval, and failed on both seeds.

| Option | Verdict |
|---|---|
| Refuse every disk whose owner is not among the mover's clients | Rejected. An owner that a reboot has lost stays in the header, so its disk could never move |
| Reserve the disks of such attachments, and compare the epoch of the host's summary | Rejected. The mover would recall another host's summary block, and a gap before the first summary would remain |
| Only the owner's host moves the disk, while it is active | Chosen. Its registry has the suspended record from its start. The command repeats a `busy` request on that host, so other moves cost no further query |

A plain client had a second way there. It opened its disk while its restarted host had yet to join the destination, whose summary then made that process stale.
The move committed, and the client lost its connection. It is now refused before the commit.

**A reconnect failed after a crash between the commit and the activation.** The token already named the destination, so no search waited for the settlement, and the
open got `busy` if the source pair was still joining. The handshake now waits for a search, and repeats the open. `InterruptedCommits` found it when other changes shifted its seeds.

**Zeros lost their space.** A block that was reserved with `NO_HOLE`, or written with zeros, became a hole, so its overwrite could fail in a full pair.
For a chunk with a zero block, the mover now fetches the extent's mask from the primary, and reserves those blocks in the destination. Its cache alone does not suffice,
because a read stores a reserved block there as a hole. Blocks that a clone inherits have no space of their own, and their zeros stay holes.

**The deletion of the source does not wait for the destination's floors.** That loses nothing within the fault model:

| The destination returns with | Result |
|---|---|
| One current store, and one old or blank one | The longer log wins, with or without a floor, because a cold start waits for both targets |
| No current store, while a host or the monitors keep running | What they have seen committed is saved as the floor at once, and the pair waits for the current store or `force`. After `force`, the settlement keeps whichever copy exists |
| No current store, after a power cut of all nodes within 5 s | No record of the commits takes part in the restart, which the fault model excludes. By the code, the pair then serves without the disk, as it would without any write of those seconds |

`test_replaced_destination_stores_lose_no_moved_disk_silently` covers the first two rows. A wait before the deletion alone would not help the third: the settlement would find `moved`
and no copy, which a deletion in the destination also leaves, or would activate a partial copy. It needs a second wait before the commit, and a request for an early floor. That was not built.

## Not built

- An emptied pair cannot leave the configuration. That needs holds outside pair 0, and every command and cold start to skip it.
