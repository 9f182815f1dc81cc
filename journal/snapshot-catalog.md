# Snapshots and clones in the catalog

## Problem

A hosting company needs templates, and backups of running VMs. Layers in the extent maps give both without
changing the store. The catalog must then record chains, switch a running disk without a pause, and give
space back without ever freeing what a clone needs.

## Options

Only the last one was built. The others were rejected from reading the code, so they have no figures.

| Option | What must change |
|---|---|
| The store preserves old versions of a block | A second index in checkpoints, compaction's summaries, resync, digests and quotas |
| A log record that moves an extent to a snapshot | Extents no longer recover independently, and a resync has no data to forward |
| Layers in the hosts' extent maps | Four rules of repair and two of `force`; targets gain a mask query and `WriteIfAbsent` |

## Decisions

- **No reference counts.** A scan under the owner's maintenance lock finds the unneeded layers, so no crash can leave a wrong count.
  The price is one scan of the catalog for each command: deleting 2,400 snapshots takes 1.8 to 2.5 s in one command.
- **The commit precedes the switch.** No request waits for a commit of a snapshot. `models/snapshots.pml` fails
  with either other order. A client's slowest write was 3.4 to 9.6 ms during 12 creations, and 1.4 to 4.9 ms in equally long periods without one.
- **Merges go downward,** so they cost what the child has written: 0.05 to 0.11 s for a disk of 1 GiB. A layer that was cloned
  is copied upward for the sake of `force`, which took 6.1 and 6.8 s for the same disk.
- **A merge into a running head holds both map blocks** for up to four extents' copies. The slowest write was then 7 to 15 ms.

## Faults

`SnapshotCrashTest` crashes hosts at random instants of each command, and compares every name with a full copy. The simulator
does that under all faults that discard no data: 1,000 seeds passed, and then 500 in which half of the runs with a full store have
snapshots too. `force` has only scripted tests, because the model cannot say which blocks survive it.
