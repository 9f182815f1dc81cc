# Proving that a target's disk is current

## Problem

An old copy of a disk is internally consistent, and the view still lists its target as in sync. If
it continues alone, committed writes vanish. Waiting for the peer after every restart is safe, but
then two killed processes need both to return.

## Choice

A target is `proven`, `unproven` or `stale` for each shard, and only a proven one asks to continue
alone. The cheap proof is a position in memory-backed storage, written before each acknowledgement
and commit: two stores to shared memory, no system call. The others compare logs.

The marker needs no store identifier. A log that contains its position holds the same records,
whichever disk it is on. It is erased, not lowered, when a resync begins, because an out-of-sync
target has nothing to prove.

A status reply carries the durable LSN, but the primary does not count it as an acknowledgement: the
marker may not cover it yet.

## Wrong guess: any committed view is good enough

Targets pass views to each other so that a hand-over does not wait for the next heartbeat. A
committed view can still be obsolete. An excluded backup that has not heard of its exclusion
considers itself proven, and vouches for an old copy of the primary's disk.

1. The first attempt ignored views of an epoch below the log's or the marker's. An exclusion does
   not change the epoch, so it missed this case (found by reading).
2. The second (beeaffc) stored the revision of such a proof in the marker, and revoked the proof
   when a later view showed an earlier process of the target as primary. Spin refuted it: before the
   later view arrives, the rebooted old copy has acknowledged a record of the replaced primary.
3. Now a restarted member gets no view until a majority of the monitors has accepted nothing newer,
   and takes views from peers only after that. Both earlier rules became unnecessary and are gone.
   `OBSOLETE_FIRST_VIEW` in `models/failover.pml` removes this rule.

## Wrong guess: proofs are independent between shards

Each shard was safe by itself, but an idle shard of an old disk is proven by its marker and served,
while the others waited for the current disk. Putting that disk back then made it the old copy for
the first shard. A shard now continues alone only while no in-sync shard of its disk is stale.

## Model

`models/failover.pml` has two records, three view changes and two restarts: 9.1 million states. Two
of its three counterexamples were errors of the model. It let any unproven backup ask for the hosts'
proof, and it counted commits that no host can see once all have adopted a newer epoch. The code
already had both rules.
