# Overrides

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

## Failures and signals

`force TARGET` succeeds if its override is committed, and fails only if that can no longer happen. It first has the monitors hold an election,
which shows that a majority can write, and fails if that takes more than 10 s. If they stall after the election, it prints a note, and waits without a timeout until they commit a view.
It also fails after 10 s if a target's reports do not reach the leader, and a monitor hears that target.

After SIGINT, SIGTERM or SIGHUP, `force` requests no further override, but still waits for one that it has requested. The monitors cancel that one unless they have accepted it.
During a [cold start](membership.md#cold-starts) they cannot, so the command then waits until that ends.

A committed override starts no primary until the command has printed the forced shards, and has then confirmed it. If the command is killed before that, or the monitors
fail for 10 s or reboot in between, those shards wait, both logs stay unchanged, and `status` says so. Run `force` again, for whichever target has the data to keep.

## Mechanism

| Step | Rule | Code in `src/` |
|---|---|---|
| Reservation | It gives its extents a random 64-bit **stamp**, in the metadata and in the data shard. An extent is mapped at most once per reservation, so equal stamps prove that the data belongs to the mapping | `host/disk/allocation/extent_stamps.cpp` |
| Resync of a data shard | Stamps are copied before data, and the joiner first drops each extent whose stamp changes. If it cannot read the stamp, it stores the blocks whose checksums differ from the source's as lost until they are copied | `target/replication/resync/restamped_extents.cpp` |
| Resync of a log of version 0.1.0 | It has no stamps. The data shards first drop each extent that was rewritten completely, then the metadata is copied, then the data | `target/replication/resync/resync_source.cpp` |
| Resync of the metadata | The new blocks are staged beside the old ones, and replace them in one log entry. A store without room for both saves the new ones in `metadata.staged` in `data_directory` first. If that file is unreadable or damaged after a crash, the shard waits, and the target logs a warning. Remove the file only if the peer is in sync. A target that formats a blank or damaged store removes it | `target/replication/resync/staged_copy.cpp` |
| Verification | A forced primary needs each active host's newest position, each fenced host's fence record and completed replay, and no block of an unfinished resync | `target/fencing/log_verifier.cpp` |
| Rollback | One view sets every host to `fencing`. Each fence replays the journal of the host's last epoch in the forced log | `monitor/policy/override_rules.cpp` |
| Recovery | The first open or `check` waits for those fences, and zeroes every extent that is free or whose stamps differ. It then copies the metadata's stamps to the data shards, frees the empty extents whose stamps a full store refuses, and records the volume epoch in the superblock and in a second block. After a crash, or if a block is [unavailable](repair.md#unavailable-blocks), it starts again | `host/disk/repair/foreign_data.cpp` |

`fencevol check` runs the scan of the recovery without writing, and fails if it finds such an extent with data.

A stamp block is an array of 510 `u64`, so a group has 17. Block i of group g is block 2^29 + 256 × g + i of
the metadata shard. With N data shards, its copy is block i of extent 2^40 − 2^17 + g / N of the group's shard.
With their [mirrors](repair.md#mirrors) they take 32 KiB of a store for each GiB that has been reserved. `DATA` and `CAPACITY` in `status` exclude them.

## A forced monitor

The view of a forced monitor may be old, so it makes a [cold start](membership.md#cold-starts), which skips every
term and epoch that a lost view may have used.

If a running host or target uses the forced view, nobody is fenced. Otherwise a rollback follows.

## Limits

- The resync that follows an override replaces the joiner's blocks one by one. Forcing the joiner meanwhile keeps what both
  targets had saved, and a mix of their later writes.
- If a stamp block and its mirror have no intact copy at a rollback,
  those of its 510 extents that hold data become
  [lost data](../../docs/guide/disaster-recovery.md#lost-blocks), with a `corruption` event. Run `fencevol check --repair`.
- If the monitors' state is old, `force` ends every drain.
- An operator's change is lost with the monitors' disks if the forced target was out of sync when it was made, and its peer is absent.
- A rollback makes the extents that version 0.1.0 allocated [unverified](../../docs/guide/disaster-recovery.md#unverified-data).
