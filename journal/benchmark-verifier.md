# The load generator's verifier

## Problem

A headline figure counts only if every answer in that run was right. The check therefore runs inside
the generator, at the full rate, for any duration, and through host crashes. A false alarm is as
costly as a miss: it sends someone to debug a correct system.

## Sector content

A checksum in each block finds flipped bits, but not a stale or misplaced block. Keeping a copy of
the data needs as much memory as the working set. Instead a sector is a pure function of (seed, disk,
sector, version), and the model keeps 4 bytes per sector. The identity is embedded under a mask, so
the data stays incompressible, and an error names the disk, sector and version that it really holds.
The unit is the sector and not the block, because misaligned writes leave mixed blocks.

## Private disks

| Option | Why not |
|---|---|
| The linearizability checker for every sector | Hundreds of bytes per sector, for 16 million sectors. |
| A set of candidate versions per sector | Overlapping concurrent writes leave the set ambiguous until a read, also in the state file. |
| **Never overlap writes** (chosen) | A guest's file system does not either. The wait counts as latency. Overlapping writes are still tested, on the shared disk. |

With ordered writes, one number per sector is exact: the newest version known to have taken effect.
A read captures it at its start and may return it or anything newer. A read that returns a newer
version raises it, which catches a new value followed by an old one.

The loss of a host needs no second version per sector. Clients of the host that will fail keep an
undo log of their unflushed writes. Undoing it lowers each sector to its saved version, and the
ordinary check then accepts exactly what P1 and P5 allow. Once those sectors are read back, older
writes are declared dead, so one that lands late (P3) is reported.

## Shared blocks

Searching for a linearization is exponential, and an offline check needs the whole history in memory.
With unique values there is a direct criterion. Group a write with the reads of its value. In a
linearization each group is contiguous, so group A must precede group B if some operation of A ends
before some operation of B starts. The history is linearizable exactly if no read ends before its
write starts and this relation has no cycle. The relation compares A's first end with B's last start,
and in such a relation every cycle contains one of length two.

The online form gives each group an expiry: the first end of any group that it must precede. A read
that starts after its group's expiry is the violation. A group whose expiry is older than every
unfinished read is discarded, since any read of it would be a violation, and so is a read of an unknown
version. Time is a counter under the block's mutex, taken before the send and after the reply, so
threads need no common clock and the recorded interval contains the real one.

Updating the expiries by a scan of all groups would be quadratic while a stopped host keeps one read
unfinished. The groups are ordered by first end, and the update walks backwards and stops early. The
obvious stopping rule, at the first group whose expiry is already low enough, is wrong: that expiry
may come from an earlier group, which cannot have expired itself. The rule therefore also requires
the expiry to be later than the group's own first end.

`RegisterChecker.AgreesWithExhaustiveSearch` compares the verdict with a search by the definition, for
every version that each read of 5,000 random histories could have returned.

## Cost

Single runs of 1.5 s against 8 hosts, reads only, every byte compared, while other work kept the
32-core machine at a load of about 50. They bound the cost; the lag figures need a quiet machine.

| Run | Threads | Achieved | Generator CPU | Scheduling lag p50 / p99 |
|---|---|---|---|---|
| Closed loop, depth 32 | 4 | 882,000 ops/s | 2.4 cores | |
| Closed loop, depth 32 | 8 | 1,189,000 ops/s | 4.6 cores | |
| Open loop at 300,000 ops/s | 4 | 298,000 ops/s | 3.5 cores | 0.05 / 1.4 ms |
| The same with `--poll-time 1` | 4 | 316,000 ops/s (draining a backlog) | 3.1 cores | 0.12 / 16 ms |
| Open loop at 300,000 ops/s | 8 | 299,000 ops/s | 4.1 cores | 0.06 / 4.5 ms |

An open-loop operation costs four times a closed-loop one, presumably because it is rarely batched
with another. Polling made the lag worse on the oversubscribed machine, so it is off by default; its
gain with idle cores is not measured.

## What went wrong

- **A false alarm on a lost write.** Writes through a host that will fail are tentative: they supersede
  nothing until a flush or another host's read confirms them. The first version applied that in one
  direction only, and still required a lost write to have a position in the order. The unit test
  failed on "write, crash, read the old value". Such a write is now marked as lost, and confirming it
  is the violation. Remaining gap: a read that misses a tentative write goes unreported if the write
  is never confirmed, which is indistinguishable from its loss.
- **An alarm that was right.** `hot-blocks` against nbdkit's file plugin on tmpfs failed within
  milliseconds: a read concurrent with a write returned a sector that was part new and part old.
  A server without atomic blocks cannot run the shared workloads with reads.
- **S2's precondition vanished.** The status showed more than 10,000 pending transactions, yet 980 were
  replayed; a checkpoint had emptied the journal in between. The scenario now asserts the replayed
  count as well, and fills the journal to just above the required length, away from the checkpoint.
- **S4's backlog cannot be written with the backup stopped**, since space credit beyond the current
  quota needs the backup. The data is first written to the hosts' caches, and flushed after the stop.
- **A state file outlived its cluster.** `cluster destroy` leaves foreign files, and the next run in
  that directory skipped the creation of its disks. The file now records the cluster identifier.

## An unplanned fence

A fence may drop unflushed writes. The checker allowed that only where a scenario had announced the loss of a host,
so an unplanned fence ended a run with "wrong answer".

Treating every write as tentative was rejected: without flushes, the checker would retain every version and accept
stale reads. Instead the first violation waits until each client has flushed the writes that preceded it. A fenced
client's flush fails, and the run reports that I/O error. At the end of a run, a waiting violation causes that flush.
A real violation just before an unplanned fence is thus reported as the I/O error; the run fails either way.
