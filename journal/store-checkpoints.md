# Checkpoints and the index

## Problem

The index of a full 8 TiB store is about 17 GiB, a restart may take 30 s, and no shard thread may
pause for more than about a millisecond. A segment can be reused only when recovery no longer needs
it, so a store under load needs many checkpoints per second. The main job has the opposite shape: 2
million blocks, nearly each alone in its extent.

## Options

The first three were rejected by arithmetic and not built.

| option | why not |
|---|---|
| Write the whole index now and then | At 10% overhead, 170 GiB of log lie between two checkpoints; replay takes over a minute, and none of those segments can be reused. |
| Write dirty pages of the index | With random writes nearly every write dirties another 2 KiB entry. |
| A fixed ring for each group's checkpoints | Any group may hold all the data, so the worst case is reserved once for each group. |
| **A stream of index operations with a rolling sweep** | Chosen. |

The stream is a linear history of the committed state, so a snapshot in it is exact and needs no
copy-on-write. A checkpoint costs the pending operations, the tails and two root writes. Compaction
needs no log records, because a move is just an operation.

The first draft stored the shards' states in every checkpoint. With 64 hosts and 1,024 request slots
that is 1 MiB per shard, more than ten times per second. States are now part of the sweep, with a small
operation for each record.

The tail is stored in the checkpoint. Replaying from the oldest uncommitted record would be smaller,
but one shard that waits for its peer would pin the log of the whole group.

## Index

A hash table pauses when it grows, and a scan cannot resume after a rehash. The sweep, compaction,
resync and scrub all need resumable scans. A B-tree of extents would be seven levels deep in the main
job. The index is a B-tree of pages of 64 extents; the allocator packs extents, so pages are mostly
full. An extent with one block is stored inline in 40 bytes.

## Measurements

`fencevol-store-bench`, two 8 GiB stores with 1 million single-block extents each:

| measure | value |
|---|---|
| checkpoint bytes per byte of data, without and with compaction | 0.049, 0.061 |
| open after the run | 0.50 s |

The restart of a full 8 TiB store has not been measured.
It would read 21 to 42 GiB of stream and apply up to 290 million operations on two threads, so it
probably misses the 30 s. More groups, or a higher sweep ratio for large indexes, would shorten it.
