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

## The full fleet

The first run at full scale seemed to hang. `run-fleet` started one `snapshot create` for each of 2,400 disks, at 55 to 80 ms each, of which 20 ms are the
start of the program. It now sends one command for each host.

Commit `4fe47d32` then ran on the idle 32-core machine, in memory, with `--warmup 20 --duration 15`, alternately:

| | Saved write p50, ms | p99 | Cores of the hosts | Steal |
|---|---|---|---|---|
| Alone | 1.10, 1.17, 1.04 | 3.39, 3.75, 3.54 | 8.5, 8.5, 8.4 | 0.67, 1.37, 0.87 |
| `--backup 100` | 1.71, 1.68, 1.79 | 14.9, 18.5, 15.2 | 9.7, 9.6, 9.6 | 0.06, 0.11, 0.14 |

These runs do not measure what they should. The creation took 31 to 35 s, and so lasted through the measurement: a migration failed a host's whole command, and each round of
retries began with `disk list --usage`. The p99 of single seconds was 5 to 9 ms at first, and 6 to 30 ms later. Three causes were found by reading:

| Cause | Change |
|---|---|
| The listing queued up to 64 requests at a primary, each of which looks up 8,192 extents without yielding | At most 4. `run-fleet` lists once, runs 4 commands at a time, and halves a failed one |
| After a snapshot, the first write to each extent allocates, so many flushes wait for a journal commit. Each host's checkpoint sent up to 150 map blocks at once to the same shard, which stores them twice | A checkpoint sends 8 blocks at a time, unless the journal is half full |
| A disk with layers never completes a request while its header is parsed. With the allocations, the hosts use 14% more processor time | None |

A smaller window for the metadata group in the write-back was written first, and dropped: a closed window at the head of the scheduler's queue also stops the journal.

The steps alone, with `--rate 15000 --working-set 512M --backup 0` on 8 cores at a load average above 110, alternately: the p90 fell from 26 and 32 ms to 15 and 18, and the p99 from 53 and 229 ms to 38
and 75. That machine's noise is as large as the difference, so this proves no gain.

One more run on the idle machine had the first change but not the second, and unrelated changes of the data path: a p50 of 1.51 ms and a p99 of 11.2 ms, where that hour's runs without a backup had 2.0 to 2.4 ms.
Its creation took 22.7 s, and so still reached into the measurement. The exports ran one at a time at 14 MB/s, far below their limit. A valid run needs the default warm-up of 39 s. [The final runs](main-job.md#release-030) have it.

Wrong guess: that the creation is slow because the first host tests 64 hosts' locks for each disk. A bisection (the reverted commit "Try to find a disk's open hosts by bisection") took 18.2 s against 17.9 s, in one run
each on 8 busy cores. In those runs 88 and 57 commands failed because a disk had migrated.

## Rates

A full stream of 1 GiB through export and import took 7.6 and 9.8 s, and `disk clone --full` beside it 8.6 and 9.7 s. `disk export` alone took 2.6 and
3.1 s, so the replicated writes on those 4 cores set the rate, and the framing adds nothing visible. 2,621 changed blocks took 0.25 and 0.27 s.

That guess about the writes was incomplete. Both ends of the pipe used the same host, whose one thread took 4.2 to 4.4 s for each GiB, a third of it in `memmove`. No single copy dominates. Pieces of 256 KiB instead of
1 MiB took 4.1, 4.8 and 4.3 s against 4.9, 5.2 and 5.3 s, alternately on 8 busy cores. With those pieces, on the idle machine:

| 1 GiB | Time |
|---|---|
| Export to `/dev/null` | 2.4, 2.4, 2.7 s |
| Export and import on one host | 3.8, 4.0, 3.9 s |
| On two hosts, as between two sites | 2.7, 2.8, 2.9 s |

The export's process is busy for nearly all of its 2.4 s, half of that in the kernel. `sequential-reads` of one disk would take 1.7 s.
