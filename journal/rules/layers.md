# Layers

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

## Layers

Each catalog entry owns one extent map, its **layer**. A layer can have a parent, and a read takes each
block from the first layer of the chain that has it. A name's *head* is the layer where its reads start.
A chain has at most 32 layers, so a disk has up to 31 snapshots in a row, less the layers of its template.

| Operation | New entry | The disk's head |
|---|---|---|
| Snapshot | `/DISK_ID@SNAPSHOT`. Its head and its parent are the disk's head | The new entry's layer |
| Clone | An ordinary disk, whose parent is the snapshot's head | |
| Rollback | `/DISK_ID@`, marked as deleted. Its parent is the snapshot's head | The new entry's layer |
| Import of a difference | A temporary clone, which then becomes a deleted `/DISK_ID@`; and a snapshot whose head it is | The snapshot entry's layer |
| Deletion | None. The entry is marked as deleted, and loses its head | |

A creation locks other hosts out, and commits the entries as *pending*. It then switches all disks to their
new heads in one step, waits until the earlier writes are committed, and clears the marks.
`models/snapshots.pml` checks that order, and that of a merge.

There are no reference counts. Under the disk's maintenance lock, a scan of the catalog finds the layers to free:

| Layer | Action |
|---|---|
| No head and no parent | Its extents are freed |
| No head, and the parent of one layer of the same disk | It is merged into that child, in batches of up to 32 extents that lock both map blocks. The child's blocks are copied into its extent, which then replaces the child's. In a full store, only the blocks that the child hides are freed |
| The same, but it has been in a clone's chain | Its blocks are copied into the child, so that a clone that `force` restores finds no later data of its template |

The entry of an empty layer is removed once no open disk has it in its chain. [Disks](disks.md#metadata-format) has the stored format, and
[layers](layers.md) the requests.

## Failures

| Event | Effect |
|---|---|
| A host crashes during a command | Each snapshot, clone or rollback exists whole or not at all. Another host deletes unfinished snapshots, and finishes freeing space |
| A deletion meets a full store or unreadable data | The snapshot is gone, but its layer stays in the chain. The next deletion of that disk, or a host's restart, tries again |
| A [map block is lost](../../docs/guide/disaster-recovery.md#lost-blocks) | Its whole range is lost data if the layer has a parent. `check` lists the range for every disk and snapshot that has the layer, also where a later write hides it. `--zero-lost` needs all those names |
| An entry's catalog page and header are both lost | It is [derived from the other entries](../repair-of-lost-entries.md) |
| [`force`](../../docs/guide/disaster-recovery.md) | Every earlier snapshot becomes `unverified`: each block of it, and so of its clones, may have an older or a newer content of its disk. A snapshot's deletion counts as a write to the blocks of the two layers that it merges |

A [snapshot or clone](#layers) is a chain of layers, each with its own extent map. The host
resolves the chain, because its layers can lie on different shards and have dirty blocks. Targets know
nothing of layers. A disk that is no clone and has no snapshot skips everything on this page.

## Requests

A layer **has** a block if that block was written in the layer's extent, even with zeros. An **opaque** map
entry ends a lookup: the blocks that its layer lacks in that extent are zeros.

| Request | Action |
|---|---|
| Read | Takes each block from the highest layer that has it |
| Write of whole blocks | Writes to the head, and copies nothing |
| Partial write, atomic operation | If the head lacks the block, first commits the inherited one to it with `WriteIfAbsent`. The head's map block stays pinned until the modification ends |
| Trim of a whole extent | Commits the opaque flag, if an ancestor maps the extent, and then frees the head's extent |
| Smaller trim, or zeroing with `NO_HOLE` | Writes zeros to the blocks that an ancestor has, and unmaps or reserves the others |
| `base:allocation` | An extent is allocated if a layer maps it that no opaque entry hides |
| [Dirty bitmap](../../docs/guide/backups.md) | The blocks of the layers above the older snapshot. An opaque entry adds that snapshot's blocks |

A lookup never passes a lost or unavailable map entry, or a corrupt block: a read fails, a trim hides
the block, and a dirty bitmap lists it. `models/layers.pml` checks the rules for copies and trims.

## Masks and caching

An extent's **mask** says which blocks it has. A host fetches the masks of all layers of an extent
concurrently, at the first read of that extent, and caches each under the extent's
[lock](locks.md). Each layer of an extent therefore counts toward `host.max_locks`. The cache is indexed by
the volume's addresses, so a host holds a template's block once for all its clones.

A snapshot's reader uses passive locks. If a paused or dead host still holds a lock of the snapshot's
data, the reader waits, but does not get that host fenced.

## Switching the head

A new snapshot gives an open disk a new head. Modifications that have started finish in the old head, and
a flush commits both. Reads and writes of whole blocks never wait for the switch. Partial writes, atomic
operations and trims wait until those earlier modifications have ended, because they depend on what
the old head has. That is noticeable only behind a long trim.
