# Streams of snapshots

## Problem

A second site should need only ssh. A pipe cannot be read twice, so damage shows only after most of the data is
written, and the import must still leave its destination as it was, even after `SIGKILL`.

## Where an import writes

Only the last option was built.

| Option | Objection |
|---|---|
| The disk itself, with a rollback after a failure | `SIGKILL` leaves a disk with half a difference |
| A spool, which is verified and then applied | Writes everything twice, and the second pass can still fail halfway |
| A pending snapshot that the session fills | Holds the disk's maintenance lock for hours of a slow link |
| A temporary clone of the base, whose layer the disk adopts | None of these. It uses the ordinary write path, and holds no lock in between |

An ordinary clone marks its layers as cloned, and each later deletion of the base would then copy the whole disk: 6.8 s
instead of 0.1 s for each GiB. The temporary clone omits the mark, because it can only ever show data of its own disk.

The adoption is three commits: the clone becomes an unneeded layer of the disk; the snapshot refers to it; the disk's head
moves. Each prefix is a state that a rollback or a deletion also produces, so recovery has no new rule.

Wrong guess: that the adopted entry could keep its name, because it is deleted. `check` requires the name of every layer to
start with its owner's id, and reported it. It is now renamed in the same commit.

## Identity of the base

A name is not enough, because `nightly` is deleted and created again. Name, size and creation time are not either: the snapshots of a
VM's two disks can agree in all three. So each snapshot has a random id, which an import preserves. An unverified snapshot is
exported under a new id, because `force` may have changed it since an earlier export.

## Checksums

Each frame's XXH3 is seeded with the previous one. That single rule detects damaged, missing, repeated and reordered frames,
at the first wrong frame. A checksum at the end alone would have let a damaged length or offset act first.

## What a backup costs the fleet

`bench/run-fleet --scale 16 --store-gib 48 --backup RATE`, on 4 cores of a machine with a load average of 90 to 165, stores on tmpfs.

| Run | Export, MB/s | Cores of hosts + targets | p99, ms |
|---|---|---|---|
| No snapshots, at the lower load | | 0.3 + 0.8 | 6.0, 6.6 |
| Unlimited export of whole extents, alternating with those | about 1 disk/s | 1.0 + 1.1 | 12.7, 12.0 |
| No snapshots | | 0.3 + 0.9 to 1.1 | 8.0, 32.4, 16.0 |
| Snapshots only, alternating | | 0.4 + 1.2 to 1.3 | 10.0, 9.3, 13.3 |
| Export of whole extents, limit 20, alternating | 3, 2, 2 | 0.8 to 0.9 + 1.0 to 1.2 | 17.4, 26.6, 52.4 |
| Export of stored blocks, limit 20, one run | 16 | 0.5 + 1.4 | 13.8 |
| No snapshots, at `9091d2ef` and a load average of 80 | | 0.3 to 0.4 + 0.4 to 0.5 | 6.2, 6.9, 6.4 |
| Export of stored blocks, limit 20, alternating with those | 20 | 0.6 + 0.7 to 0.8 | 8.4, 7.3, 7.4 |

Wrong guess: that the first export doubled the p99 only because it was unlimited. With a limit it reached 2 MB/s, and
still took half a core. The fleet's disks have a few blocks in each extent, and the export read each allocated extent whole. It now asks for the
dirty bitmap since an empty disk, and bridges holes of up to 16 KiB (a guess, not tuned). That gave about 7 times the rate for a fifth of
the hosts' additional processor time. `nbdcopy` and `disk export` still follow `base:allocation`, and read whole extents.

The last runs meet the goal of 1.5 times the usual p99, but half of that p99 is the generator's own lag, and their medians
differ by 1.5 to 1.7 times. The test needs an idle machine and a real disk.

## Rates

A full stream of 1 GiB through export and import took 7.6 and 9.8 s, and `disk clone --full` beside it 8.6 and 9.7 s. `disk export` alone took 2.6 and
3.1 s, so the replicated writes on those 4 cores set the rate, and the framing adds nothing visible. 2,621 changed blocks took 0.25 and 0.27 s.
