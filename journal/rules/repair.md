# Lost metadata

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

## Mirrors

Maps and [stamps](overrides.md#mechanism) cannot be derived from other metadata, so each target stores every such block twice. The second
copy, the *mirror*, has inverted bits. A read uses it if the block cannot be read, `check` reports the block as `single_copy`, and
`check --repair` rewrites both. On this page such a block is lost, or unavailable, only if its mirror is too.

| Shard | The mirror is written | Its position |
|---|---|---|
| Metadata | By the primary, in the same record as the block | 13 × 2^44 blocks later |
| Data | By the host, before the block | 128 blocks later |

A block of an earlier release, or one that was first written on a full store, gains its mirror at its next write or at the next
`check --repair`, which adds up to 65,536 in the metadata shard.

## Unavailable blocks

A block is *unavailable* if the primary cannot read it, and a target has an I/O error for it, is absent, or lacks that version:
one disk's checksum mismatch can be a misread. So can wrong bytes that change from read to read, on either target.
Nothing replaces such a block, or acts on its content.

| Needs the block | Meanwhile |
|---|---|
| A request, an open or a `disk` command | Fails. A first write uses another bitmap, batch or data shard, and otherwise waits or fails |
| A fence, if the host's journal changes it, or it is a journal block with changes that may not be in place | Waits, and so does whatever waits for that host's locks: after a failover, all metadata. `status` and the event `replay_waiting` say so |
| A host's start, for the superblock | Waits |
| The recovery after a [rollback](overrides.md#mechanism) | Fails, and the next open repeats it. No disk opens |
| `check --repair` | Rewrites it from a host's cache, or refuses |

`disk export --salvage` lists the ranges that need it, exports them as zeros, and changes nothing. Repeat it if the block returns.

Start the absent target, with an empty store if its disk is gone, or end the read errors. If neither is possible,
`fencevol check --repair --allow-degraded` gives up every block that is unavailable then, as if it were lost, and ends the
wait of each fence, and that of a resync for such a block. A data block that a resync waits for stays unreadable until it is overwritten, and
`disk export --salvage` lists its disk offset. Repeat the command if the resync finds further blocks.
The primary enforces this, so a target that fails during a repair stops the repair. The permission ends with the command, or 5 s after
that is killed or cut off. What it has replaced by then stays lost, and another `check --repair` completes its work.

If the exporting host still caches such a data block, the image has its data, and the export lists it as `unreadable on the targets`.
Write that range back to the disk to restore it. So export with `--host` on the host that last used the disk, before that host restarts.
The image is durable and has its name before that list is computed, which takes one failing read for each listed block.

## Each kind of block

| Lost block | Until the repair | The repair |
|---|---|---|
| Superblock | No effect | Derives it from the view and the recovery record, as a host's start does |
| Recovery record | No effect. If the superblock is lost too, the recovery of the last [rollback](overrides.md#mechanism), if any, runs again | Derives it from the superblock |
| Slot pool | Disks are created from another pool | Derives it from the headers |
| Bitmap | Its 8 GiB count as allocated | Derives it from the maps and reservations |
| Reservation batch | Up to 256 MiB are leaked | Frees them |
| Extent stamps | No effect, except at a [rollback](overrides.md#limits) | Copies them from the other shard that stores them. If both copies are lost, a rollback to before the repair makes their extents lost data |
| Clients of a host | Every disk can count as in use, so that none is deleted, shrunk or renamed. A restart of the host can make its clients stale | A running host rewrites it. Start or fence a stopped one |
| Catalog page | Its disks, about 1 in 256, cannot be opened, nor its names created. `disk list` and `disk import` fail | Derives it from the headers |
| Disk header | The disk cannot be opened, changed or deleted | Derives it from the catalog. The policy becomes `single-writer`, and the disk's clients become stale |
| Map | Requests to 1,020 MiB of one disk fail | Frees its extents. The range is lost, unless no extent that lacks a mapping holds data and no recovery after a rollback has given up extents meanwhile |
| Overwrite masks | Blocks of partly overwritten lost extents are lost again | Records that |
| Journal | No effect unless its host is fenced | The host rewrites it, as it does at its start |

## Journals

Only the mappings of first writes depend on a journal, and only until the next checkpoint, at most
`host.checkpoint_timeout` later. Meanwhile the stored map block and reservation batch carry the host's
[write intent](disks.md#journal).

A lost journal block before the replay position or beyond the end of the stream costs nothing.
If the replay needs a lost block of any kind, the fence waits as for an [unavailable](#unavailable-blocks) one and repeats the replay, because both disks may only misread.
`check --repair` gives the block up. The replay then skips a lost metadata block, or ends at a lost journal block, and the primary marks as *incomplete* each block that has the fenced
host's write intent and that the host may still have locked. The fence then completes, and
that journal is never replayed again.

| Incomplete block | Effect |
|---|---|
| Map | Its mapped extents work. Requests to its holes, and trims, fail. The repair makes the holes lost data, unless no extent that lacks a mapping holds data and no recovery after a rollback has given up extents meanwhile |
| Reservation batch | As if it were lost, so no extent is allocated twice |

## How the repair works

1. Each host rewrites the damaged blocks that it caches.
2. One host rebuilds the catalog pages, and replaces a lost bitmap by a full one.
3. It scans the metadata, marks in the bitmaps the extents that seem leaked, and scans again. A free
   clears the mark, so an extent that is still marked and has no owner is leaked.
4. It reads the leaked extents, restores the map blocks, and only then zeroes and frees the extents.
5. It rebuilds headers and slot pools, and finishes interrupted deletes and shrinks.

A lost block is rebuilt with a version of 65,536 times the shard's LSN. That exceeds every earlier version, so no
older journal record applies to it (I19). A repair that finds further damage after step 1 starts again, up to twice.

## Limits

- An extent does not record its owner, so the data of a lost mapping is not recovered, and a lost range
  includes its former holes.
- A disk that 0.1.0 created has its name and size only in the catalog, until its first repair, resize or
  rename. If that page is lost, the disk returns as `recovered-ID`, and ends with its last map block in use.
- A disk that has lost both its header and its catalog page returns as `recovered-ID`, and its clients become stale. Unless it is
  open, it gets a new id, and does not return if it has no mapping.
- A journal of 0.1.0 has no write intents. If its replay meets a lost block, no disk opens until the
  repair, which treats all map blocks as incomplete. That host's catalog changes and trims since its
  last checkpoint can be undone, so the mapped extents become [unverified](../../docs/guide/disaster-recovery.md#unverified-data).
  Stop the hosts cleanly before an upgrade.
