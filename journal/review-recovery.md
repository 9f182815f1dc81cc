# Aimed histories against the crash log, resumption, moves and spares

This review is model-labelled. Its author wrote none of the code. It read each change for interleavings, and then ran the suspicious ones.

## Findings

| Finding | Evidence | State |
|---|---|---|
| [K680](bugs/K680-older-crash-log.md): old chunks of the crash log are drained | Real processes | Fixed |
| K680: a whole log that is overwritten in place hides a lost write | Real processes | Fixed later |
| [K681](bugs/K681-stale-client-of-a-moved-disk.md): a stale plain client opens a moved disk after the loss of the registry | Real processes | Fixed |
| K681: the same before its host learns of its fence in the source | Reading | Fixed |
| A lock that is requested while a move commits is missing from the destination's record, so a client under it could resume after a crash | Reading | Fixed, without a test: the window is one commit long |
| A second crash between the creation of the next epoch's log and the first save of the registry makes the attachments stale | Reading; the probable cause of 2 stale attachments below | Loses nothing, and is left |
| `DiskHeader` has vectors, and a shorter encoding leaves old bytes behind it | Reading | Released headers have a fixed size, so they are safe. The next release cannot take zeros for granted when it appends a field |

## Random kills

A scratch script had two attached disks in two pairs. Each client kept up to 8 writes and write-zeroes of 512 bytes to 1 MiB in flight, with and without `NO_HOLE`,
flushed after 1% of its batches, and verified sequential reads. After each resumption it compared the whole disk, except the unanswered ranges. `kill -9` falls on any
instruction, so this covers kills between two stores, which the simulator lacks. About 40% of the restarts were killed again within 1.2 s.

| Other activity | Kills and second kills, before the fixes | After them | Stale attachments | Lost requests |
|---|--:|--:|--:|--:|
| None, or commands that failed at once | 82 + 34 | 53 + 21 | 0 | 0 |
| Snapshots created and deleted | 26 + 9 | 48 + 21 | 1 | 0 |
| Moves, of which most were interrupted | 68 + 32 | 132 + 50 | 1 | 0 |
| Targets killed within 150 ms of the host, and pauses beyond the fence | 11 + 5 | 13 + 4 | 29, in runs with 13 pauses | 0 |

One run of the last row timed out, because the script expected a pause to fence the host in both pairs. The monitors' log shows a fence in only one.

## Read without a finding

| History | What prevents a loss |
|---|---|
| A second crash during the drain | The log is unchanged, so the next drain has the same sequences |
| A failover, fence or `force` during the drain | Both epochs are tested, and an unverified shard refuses the `Hello` |
| A zero beside a dirty or sent block | Serials order them, and a commit frees zeros before blocks |
| A direct write after a cached one | It recalls the lock, whose release follows the release of the entry |
| A first write whose mapping predates the attachment | Journal blocks are logged while the log is inactive too |
| A rollback, shrink or policy change while the host is down | `reset_count` |
| A reboot with a runtime directory on a disk, or files that reuse their inode numbers | The boot id empties each file, and a file's identity includes its birth time |
| A full runtime directory | Files are allocated before they are mapped, and the log is invalid before the write is acknowledged. Not run |
| A new process beside one that is still stopping | The lock of the runtime directory |
| `host fence` or `force` of a host that is fenced already, or has rejoined without reading its evidence | The registry keeps its old epoch until it has applied the revocation |
| A reader, or a VM without a token, that takes a fenced owner's disk | The reader clears the owner, and the resumption tests the VM's claim |
| A destination's record that an aborted move has left | It names the deleted copy's id |
| A prefetch beside a write or a trim of the same host | Its shared pin excludes them, and data that a grant carries is used only at that grant |
| The refusal of nesting locks (K640) | An outer command holds its owner lock before its child starts |
| Batched heartbeats | A delay only shortens a lease, and a closed stream ends none |
| Spares, slow targets and the final floor | Only the monitors' rules were read. A replacement needs a confirmed exclusion, and a slow target gets an ordinary one |
| Leases, floors and elections while 3 monitors become 5 | Only read. Majorities of adjacent counts intersect. The fourth monitor recovers only from all three, which ends every majority of three, and the fifth waits for its leases |

The first wrong guess was that a reboot would expose a torn log. The second was that older headers would show garbage in the new fields.

Not examined: a client that moves to another host's socket on the same machine after a move. That check reads only the destination's registries, and K30 covers it.
