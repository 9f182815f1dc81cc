# Guards for a host that is stopped or has lost its runtime state

## Problem

Two guards depended on state that could vanish unnoticed.

- P7 rested on one file in /dev/shm. With the file deleted, truncated, zeroed, replaced by an older copy or
  moved, a real QEMU wrote successfully after a crash that had dropped its write: 7 of 7 variants in
  `test_client_registry.py`. One flipped bit of the stored boot id did the same, because it looked like a reboot.
- A disk was protected only by its open lock, which a clean stop releases. Delete, shrink and rename
  then succeeded under a running VM.

## Where to record that a registry existed

Decided by reasoning about failure cases. No option touches the data path.

| Option | Why not, or why |
|---|---|
| Without a file, refuse every process that is older than the host process | Refuses a QEMU that starts before the host after a boot, and notices no older copy |
| A second marker in the data directory | Lost or restored together with the first |
| Boot id and registry identifier in the view | Notices a loss, but not an older copy from the same epoch. That needs a change for each open, which is too much for the monitors |
| The whole registry in the volume | Up to 7 MB for each host that a full store must still accept, and `force` would roll it back |
| **A summary in one metadata block for each host: boot id, revision, processes** | Chosen. An open waits for one more journal commit, and a close starts one |

Listing the processes keeps the damage small: a process that had no disk open is provably safe and is
served, and a host without clients loses nothing. 256 processes fit; older ones are covered by a start time.

The mapped slots were also the running host's only copy, so overwriting the file readmitted a stale client
without any restart. The records now live in memory, and the file is a checksummed snapshot that is written
again after each change. That removed the slot allocator and the ordered stores, and a clean restart after
a deletion by logind now costs no VM. `cluster down` no longer needs to delete unused registries: an empty
one takes two pages instead of 7 MB.

Wrong guesses:

- A random registry identifier with a counter. A lost file can be ahead of the committed summary, and so pass
  when it returns. Ordering revisions by (host epoch, sequence) needs no identifier.
- One summary for each host. A name can move to another machine and back, so 16 boots are kept.

## Protecting a stopped host's disks

| Option | Why not, or why |
|---|---|
| Refuse every delete while any host is stopped | One of 64 hosts is nearly always in maintenance |
| Keep the open locks of a stopped host | A new primary rebuilds its table from running hosts |
| A list of hosts in the disk's header | After a reboot the host no longer knows which headers to clear |
| The list in the summary block | Its owner keeps that lock, so a delete would wait for, and fence, any paused host |
| **A second block for each host, which nobody keeps locked** | Chosen. It is written before the open locks are released, and cleared after they are held again |

The way out is `host fence`, which used to do nothing for a stopped host. Removing a host from the
configuration deliberately revokes nothing: `config apply` with an outdated file would otherwise end the VMs
of a host that is merely restarting.

## The matrix

`test_command_matrix.py` runs these with one QEMU for each command. **Bold** cells were wrong in a6518d9.

| State of the clients' host | delete, shrink, rename | create or import of the same name | export, grow, set, release, `config apply` | The clients |
|---|---|---|---|---|
| active; restarted with pending reconnects | refused | refused | succeed | continue |
| stopped; removed; runtime directory lost, then stopped | **refused** | refused | succeed | continue |
| stopped, then runtime directory lost | **refused** | refused | succeed | **stale** |
| stopped or removed, then `host fence` | succeed | refused | succeed | **stale** |
| paused (the command fences it); killed; fencing; fenced | succeed | refused | succeed | stale, also for a new disk of the same name |

| State of one target | drain or grow of its peer, `force`, `format` | `check`, `scrub`, `wait` |
|---|---|---|
| paused, killed, stopped, drained | refused | fail |

Sequences that gave a wrong answer, each now with a test:

| Sequence | Result in a6518d9 | Fix |
|---|---|---|
| `disk release`, shrink, grow | The client resumed without its saved data | A shrink counts as a foreign open |
| `disk release`, `host fence` | The client resumed | The fence revokes suspended clients |
| Takeover while the old writer's host is stopped, then `disk set` twice | The old writer resumed, because the change erased the writer record | The header keeps the newest erased writer |
| `format` of a wiped monitor or target of a running cluster | Accepted; only the manual forbade it | It asks the monitors first |

Deleting the runtime directory of a running target or monitor is safe: its next start counts as a reboot.

Only read, not run in the matrix: `lock` is an ordinary open, so it makes a stopped host's clients stale, which
is safe; `cluster destroy` is meant to delete everything. Still open: `format` cannot ask monitors that are all
down.
