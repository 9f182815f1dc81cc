# What an override may discard

## Problem

A model-labelled review forced a target in the middle of its resync, and a new disk returned 293 MiB of a
deleted one. `test_a_new_disk_shows_no_data_of_a_deleted_one_after_half_a_resync` reproduces it on `a6518d9`:
187.5 of 192 MiB are foreign. A host that had only read a discarded write also kept serving it.

I21 orders an extent's free, zeroing and mapping across two logs. An override cuts each log at another point, and
after two overrides the logs are not even of one history. A half-copied shard is not a prefix of any log.

## Telling whose data an extent holds

| option | cost | verdict |
|---|---|---|
| Cut all shards at one consistent instant | The store keeps no old versions, so this needs snapshots, and twice the changed data during a resync | It also discards data that survived |
| Store the position of the zeroing with each mapping | Nothing in the data shards | Finds new metadata over old data only. Old metadata cannot know that its extent was reused |
| The owner in every write, kept in the store's index | 8 more bytes per block in each message, record and cached block; six stored or sent structures change | Sound, but on the data path |
| A check value beside each map entry | Twice the map blocks; a first write's record grows from 55 to 81 bytes, and needs a second lock | Tolerates a half-copied metadata shard, but slows first writes |
| A stamp per reservation, in both shards | 16 KiB per GiB; 8 journal bytes per extent and one direct write per batch, in the background refill | **Chosen** |

The costs are computed from the formats; none was benchmarked. Reads, writes, flushes and first writes run no new
code. A refill waits for one more lock, and for the admission of a stamp block once per 510 extents.

Stamps are random because a counter repeats after a rollback. They are blocks and not index fields, because
`NO_HOLE` can map 8 million empty extents on a small store, and its checkpoint budget has no room for those.

## Half-copied shards

Stamps prove nothing if a shard is itself a mix.

- **Metadata.** A repair would have to reconcile catalog pages, headers, slot pools, maps, bitmaps and journal rings
  of two ages, and would still lose a mapping whose journal block is overwritten before its map block arrives.
  Staging the copy costs about 150 lines and the space of the changed metadata, and leaves nothing to repair.
- **Data.** Staging would double the space of a resync. Copying the stamps first, and dropping the extents whose
  stamps change, keeps each extent within one reservation. The source names the extents that it will send in full,
  so a wrong stamp cannot make two replicas differ.

## Who must be fenced

| option | verdict |
|---|---|
| Positions in read replies, and a fence for the hosts that saw too much | The others keep running, so the recovery would race their pending reads, and stopped hosts stay unknown |
| Fence every host at every override | Ends every VM in the commonest case, an in-sync target whose peer is lost, and breaks `min_copies = 2` |
| Verify with every host, or else fence all | **Chosen.** It needs no position on the read path: a reader's data was acknowledged to some writer |

## Wrong guesses

- *A log that ends before the committed floor has lost saved writes.* Under `min_copies = 2` the floor also covers
  records that no host was told of. `TwoCopiesLoseNothingWhenTheLastInSyncTargetIsDestroyed` failed; the rule is gone.
- *Only active hosts need a fence.* A host had stopped cleanly in the discarded history, so nobody replayed the
  journal that the forced copy held, and a disk created while both targets were in sync vanished. `a6518d9` loses it too.
- *An empty extent snapshot can remove a staged extent.* Recovery infers the sweep's progress from snapshots, and
  skipped a live extent of the next shard in 2 of 12 seeds of the replication test. It is a separate operation now.
- *A forced monitor needs only a new generation.* The simulator showed a returning monitor win an election with an
  older view, because the forced term had restarted near 1.
- *A recovery may fail on a full store, as long as deletions work.* In 2 of 200 seeds it did, and an operator would have had
  to delete a disk to read any other. The extents whose stamps do not fit are empty, so it frees them.
