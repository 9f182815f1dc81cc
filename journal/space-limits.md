# Keeping every shard within one store (I18)

## Two sole copies

Each target can be the only in-sync copy of different shards: after a power cut that left each ahead
on its own primaries, or when the source of a resync fails halfway. Each then counted only its own
shards and an outdated copy of the others, so together they could outgrow one store, and neither
resync fitted until an operator deleted data. 82 of 100,000 simulator seeds ended that way, and the
simulator excused it.

| Option | Judgement |
|---|---|
| The monitors never let the shards split | A shard with a current copy would wait for a dead target. After a power cut the logs themselves force the split. Not built. |
| A fixed share of the capacity for each shard | One large disk could use only a fraction of the store. Not built. |
| A space ledger in the view | Puts the monitors and their disks before a grant of credit. Not built. |
| A quota grows only with the agreement of a target that is in sync for every shard | Chosen. It needs no message and no stored state. |

Such a target has agreed to every current quota, so its table bounds their sum. With both targets in
sync, with one down, and during a resync, there is one, and nothing changes. The cost falls on the
split alone: writes of new blocks wait once the shard's headroom is used up. They wait rather than
fail, because `ENOSPC` pauses a VM although the store may be nearly empty. The split ends with the
first target that catches up, and that target lacks only what was written since the split began.

The rule alone was not enough:

| Found by | Gap | Fix |
|---|---|---|
| Reading | A primary raised its own quota and asked its peer. Excluding that peer then granted the request. | The request is withdrawn (`Quota.ARequestIsNotGrantedByExcludingTheOnlyFullySyncedTarget`). |
| Reading | A host's writes wait for its request for credit, so a frozen quota stopped overwrites too. | The request is answered at once with what is free, and the host writes through. |
| Reading | A withdrawn request counted as a refusal, so a waiting write could fail with `ENOSPC` on an empty store. | It does not start the time after which writers are refused. |
| 2 of 6,000 seeds | A frozen quota still followed the used space, to cover reclaimed credit. That sum counts a resent write twice, and a direct write twice during its commit. The excess then became free space: 461, 463, 464 blocks. I had assumed that the sum never exceeds what was promised. | The quota is raised only at the end of the reclaim, and that estimate is given back, not granted (`SpaceReclaim.AResentWriteDoesNotRaiseAFrozenQuota`). |
| The log of one of those seeds | A joiner counted metadata beyond its reserve against the primary's quota, although it does not against the copied blocks. | Both use the same limit. |

After these, 10,000 seeds that all fill their 4 MiB stores had no failure. The simulator's excuse is
removed: every run must become healthy without a deletion.

Not covered: `force` gives up the agreement together with the data, and a target that runs alone can
outgrow a peer with a smaller store.

## Metadata that a replay writes

The suspicion was that a fenced host's admissions end before its journal is replayed. They do not:
its locks, and so its admissions, last until it is `fenced`, and a new primary changes no quota until
then (`SpaceReclaim.AReplayAfterAFailoverKeepsTheSpaceOfItsAdmittedBlock`).

The gap was earlier. A block was admitted on the primary's last sight of the unassigned space, and the
quota was requested afterwards. If a data shard or the backup took that space first, nothing backed
the admission, and the host or the replay wrote beyond the capacity. A block is now admitted only
within a quota that every in-sync target has agreed to. Within the metadata reserve that costs
nothing; beyond it, one round trip between the targets for each new header or map block.

Asking at the replay was rejected: a refusal would leave the host unfenced and its locks held, and
emptying the store needs those locks.

Journals, bitmaps, reservations and catalog pages still need no admission, from a host or a replay.
Deleting a disk writes them, so they cannot be refused. The tenth of the store that quotas leave free
absorbs them, which is the reason for 32 MiB of store per host.

## Growing a store

`GrowthTest` interrupts a growth during each write and sync, by a kill and by three kinds of power
loss. No plain interruption lost anything. These did, or could:

| Case | Before | Now |
|---|---|---|
| An image from before a growth is restored to its device, and the store is grown again | The added space held batches with the store's nonce and later sequence numbers. The next open failed with `corruption`. From reading: one with exactly the next number would have been replayed. | The growth is refused. |
| One copy of the superblock is damaged | Nothing ever repaired it, and a growth could overwrite the intact copy first. | Each open and each growth first makes the copies equal. |
| A kill between extending the file and its sync | From reading: the second attempt skipped the extension, and so the sync. | The file is synced before the superblock is written. The simulated disk cannot lose a file's size, so this has no test. |
| A device is enlarged beyond the layout's limit, such as from 512 GiB to 1 TiB | Refused, with no way to name a smaller size. | The store uses the device up to the limit. |
