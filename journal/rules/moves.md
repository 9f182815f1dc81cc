# Moving disks

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

## Failures

After any crash, fence or outage, exactly one pair has the current disk, with every saved write.

| Time of the failure | The disk | Its clients |
|---|---|---|
| Before the commit | Stays in the source | As without a move. A failure of the destination does not affect them |
| During the commit | Is in either pair | Attachments resume in that pair. Plain clients become stale if the host crashes, or is fenced in either pair |
| After the commit | Is in the destination. An open may need both pairs until the move is settled | They wait for the destination, and follow its rules |

A plain client that has lost writes in the source is stale in the destination too. The disk's header lists its former pairs. If a process is older than
its host's process, its first open of that disk waits until the host has [verified its registry](clients.md#a-lost-registry) in each of them, unless that registry's file is
current and the pair's view shows no later epoch of the host.

[`force`](../../docs/guide/disaster-recovery.md#force-a-node) of the source can restore a disk that has moved away. The other pair's disk keeps the name, and a host renames
the restored one to `NAME.restored-PAIR-ID`, with the event `restored_disk_renamed`. If both pairs have just been forced, both disks are renamed.
Until that check has ended, an open in the forced pair waits for every other pair that may have the name.

## Design

Both catalog entries have a record of the move. `models/disk_move.pml` checks these steps.

| Step | Source | Destination | Action |
|---|---|---|---|
| 1 | `leaving` | | The host takes the disk's maintenance lock, excludes new clients, and starts to track changes |
| 2 | `leaving` | `incoming` | It creates the copy, which claims the name as any creation does, and locks it in the same way |
| 3 | `leaving` | `incoming` | It copies the allocated ranges, and then the changed ones, until few remain |
| 4 | `leaving` | `incoming` | It pauses and drains the clients, copies the rest and the header, and flushes |
| 5 | `moved` | `incoming` | **The commit.** Each client gets a suspended record in the destination's registry; an attachment gets it first, and its token names both pairs |
| 6 | `moved` | Ordinary | The clients resume in the destination, as after a restart of their host |
| 7 | Deleted | Ordinary | |

An `incoming` or `moved` entry keeps its name taken, but cannot be opened. A host that finds one, in a search
or in its cleanup after any host's epoch, **settles** the move. It takes the source's maintenance lock. If the source is `moved`,
it makes an `incoming` copy ordinary and deletes the source; otherwise it deletes an `incoming` copy.
If [`force`](../../docs/guide/disaster-recovery.md#force-a-node) has undone step 6 before step 7, it keeps the source instead.

A move could take a VM from a pair that `host fence` has yet to fence to one that it has fenced. So the
destination's view records the mover's epoch, and that command repeats until it has revoked each such epoch
(`models/move_fence.pml`).
