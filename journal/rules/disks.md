# Disks and plain export names

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

## Operations

| operation | behaviour |
|---|---|
| create | Refuses the whole list if a name is invalid, repeated or taken. A crash of the host, or a full store, can leave part of the list created. |
| open | Waits until every other host with a client that has written, locked or attached the disk for writing has answered a probe or been fenced, and until the connections of such clients that have exited are drained and flushed. It waits for no host that only reads. If a client of such a host has disconnected, its first write is cancelled. If such a client held a lock and was the disk's last client on its host, that includes the lock's [release](clients.md#locks). |
| rename | One transaction. Fails with `busy` while any host has the disk open, because clients reconnect by name. Listings and checks wait for it, so they see each disk once. |
| delete, shrink | Fail with `busy` while any host has the disk open, or has [reserved](clients.md#stale-clients) it at a clean stop. Work on a full store. |
| change of the policy | Fails with `busy` like a delete. Makes [released](clients.md#stale-clients) clients stale. |
| grow | Works on an open disk; clients see the new size when they reconnect, and a running domain after [`fencevol-grow`](../../docs/guide/growth.md#grow-a-disk). The added range reads as zeros. |
| first write | Maps a reserved, zeroed extent, normally with no round trip. Fails with `ENOSPC` only if every extent of the volume is mapped, or the store is full. |
| flush | Commits the disk's dirty blocks on this host and, in parallel, the journal if the disk has uncommitted mappings. |
| trim | Zeroes the range, releases its store space and frees the extents that it covers completely. Smaller trims free an extent once they have covered it together since its first write, on one host, while the disk stays open there and that host keeps the extent's lock. The host remembers 4,096 such ranges for each disk, and frees only an extent that reads as zeros. |

Delete and shrink first commit the new size and a *cleanup limit* in the catalog, then free the
extents in between. After a crash or a clean stop, the active host with the lowest id finishes the cleanup; it looks
once a second. It also returns the reservations of fenced hosts. While no host has finished, the
next active host starts every 3 s.

## The single-writer policy

A new or imported disk is `single-writer`. With `--shared`, or after `disk set NAME --shared`, any number
of clients can write, as a cluster file system and [shared application data](../../docs/reference/library.md) need.

Give each VM an [attachment](../../docs/reference/attachments.md), which identifies it exactly. This section covers *plain export names*, for which the host
sees only processes. On a disk with a live owner, such a client cannot write, and its reads are [of one instant](#copies-of-an-open-disk) or fail.

A *client* is a process, with all of its connections. The rules are the same within one host and between
hosts. Clients are ordered by when they opened the disk. A client keeps
its position while it has a connection, and across clean restarts of its host; one that has closed
all its connections is new at its next open. Writes include trims, write-zeroes and atomic
operations.

**A client never displaces a connected writer.**

| A client's first write finds | Result |
|---|---|
| No connected writer | It *takes the disk over*. Older VMs become [stale](clients.md#stale-clients); other older clients can go on reading |
| A connected writer | It waits, and takes the disk over once that writer has disconnected or is fenced. A client that [cannot be a migration](#second-starts) fails at once |
| A connected writer that then writes again | It fails, and its client becomes stale |
| A connected writer that stays idle | It fails after 30 s, or when an application lock of that disk is released on its host. It can be repeated |
| That a newer client has written, or that its [reads are out of date](#outdated-reads) | It fails, and its client becomes stale |

Opens, reads and flushes do not affect the writer, so a migration can start, fail and resume on the source. A writer counts as connected during
a clean restart of its host, except for a client that has opened the disk while that host was stopped. At a takeover, every write that the
previous writer had completed is committed, unless its host was fenced, and no further one is applied.

The first write of each connection costs one commit and one probe of the hosts that have the disk
open. If one of them is silent, it waits for that host's fencing. Later writes test one flag.

A program that writes from several processes, as `fio` does without `--thread`, needs a `shared` disk.

If a probed host cannot read the disk's header, its clients of that disk wait until it can. If the header is lost on both targets, they become stale.

### Second starts

NBD does not say whether a client is the destination of a live migration, so the host reads the client's
command line. A *VM* is a process named `qemu-system-*`, `qemu-kvm` or `kvm`. QEMU accepts a migration
only if it was started with `-incoming` and an address or `defer`. The table applies while the other client is connected and not stale.

| New client | The other client has written | It is a VM that has not written since its start or migration |
|---|---|---|
| A VM without `-incoming` | Its open fails, also a read-only one, so QEMU exits or the hot-plug fails | Both can read, as from a base image. The new VM becomes stale when either writes |
| `qemu-img`, `nbdcopy`, `fencevol` | Its first write fails | Its first write fails |
| A VM with `-incoming`, or any other program | Its first write waits for that writer | Its first write takes the disk over |

A *destination* is a process with `-incoming`. At its open the host records its source: the connected writer, or else the only other client that is
none of those three tools. The destination becomes stale when any third client writes. If it finds no writer and several clients, any write makes it stale.
A VM that finds no client is refused, so a restore, or a hot-plug into a migrated VM, needs an attachment.
The guest's writes wait until the source has exited. libvirt ends it at once; without libvirt, end it yourself.

If a VM with `-incoming` finds a VM that is newer than the writer, its open fails: first end the source, or the abandoned destination, of the previous migration.
Until a destination has written, its flush fails if its [reads are out of date](#outdated-reads), so its guest cannot migrate.

A VM restarts elsewhere once its process has exited, or its host is fenced or stopped. If QEMU hangs
on a healthy host, kill it or run `host fence`.

A VM becomes stale if a program that the host does not know, such as `qemu-io`, writes before the VM has, or if it is started again while its host
process is stopped. The two never both write.

The host does not see a guest's memory. If the source of a completed migration is resumed, writes and exits before the destination's first write,
the destination continues with outdated memory ([K31](../../docs/known-issues.md)). An attachment prevents that from its handover on.

### Copies of an open disk

`qemu-img` and `nbdcopy` get the disk's content at one instant, or an I/O error once another
client writes. The writer continues. Stop, pause or freeze the guest for a copy; `qemu-img -U` accepts an
inconsistent one. The check begins with the tool's [read barrier](#outdated-reads). `nbdcopy` and `qemu-img convert`, `dd`, `compare`, `commit` and `rebase` set it
before their first read. With other commands, such as `qemu-img info`, the first 16 reads go unchecked.
On an attached disk, the same check applies to unknown programs and proxies, from their first read on.

### Outdated reads

A guest that has read a file system while another guest was changing it would damage it. So a client
takes the disk over only if nothing that it has read was overwritten since. To the file system, a
takeover is then the same as a power loss of the older VM, followed by the start of the newer one.

| Reads before the client's first write | The takeover is refused if |
|---|---|
| The first 16. A read of more than 1 MiB counts once for each MiB | their content has changed, and another client has ever written |
| Later ones, all those of a [copy](#copies-of-an-open-disk), and block status | another client has written anywhere on the disk since the first of them |
| A VM's first read of 512 bytes, and with `-incoming` also its first after a LUKS header; a *destination's* reads and block status within the first 512 bytes, before any other read | never. QEMU reads them at its start, for the format and the geometry |
| A destination's, before its last read of a qcow2 header | never. QEMU rereads the header when a migration ends, and discards its caches |
| A destination's, if its first write request covers the whole disk, or the first 32 MiB of a disk of up to 256 MiB | never. QEMU rewrites a flash device, such as a UEFI variable store, after a migration |

The last three rows are guesses about QEMU that permit a write. Before its takeover, a destination's write of more than 512 bytes that equals the
disk's content counts as a read, so the rewrite of a flash device does not wait for the source.

The second kind needs a *read barrier*: once for each client, it costs the reader and the writer one
commit and one probe each. The reader first sends another probe, which waits while a writer obtains its permission.

Live migration by plain names is tested with `raw`, `qcow2`, QEMU's `luks`, and a flash device that fills its disk. An image at an offset, qcow2 inside
`luks`, and a flash device in `luks` or in a part of a disk need an attachment. Without one, the destination's writes fail if the source has changed what it read at its start.

## Allocation

```
free ---reserve, zero, stamp--> reserved --first write--> mapped
  ^                                |                        |
  +----------zero, return----------+-------zero, free-------+
```

- Each data shard is divided into *groups* of 8,192 extents, with one bitmap block each. Hosts start
  in different groups, spread by the bit reversal of the host id. When its group is full, a host
  searches the next 1, 2, 4, ... groups at once and chooses one with a free extent at random.
- A disk's *home shard* is `(slot + offset / 4 GiB) % data shard count`, so a flush normally goes to
  one shard. If that shard is full, the next one is used.
- A host has two *batches* of reserved extents for each shard that it uses. A batch starts at 8
  extents, doubles up to 256 when refills are less than 500 ms apart, and returns to 8 after 30 s
  without a refill. It is smaller on a small or full volume.
- A host releases a bitmap's lock after 20 to 40 ms without use, and an extent's lock when it frees
  the extent. A refill that has waited 10, 20 and 30 ms for a bitmap starts a further search in a
  random group, and uses the first result. For 5 s after a slow search, that interval is four times its
  duration. A silent host therefore delays only the trims in a group
  that it has just used, or that was full when it read the bitmap, and first writes if no other group
  has room. A trim that waits also holds up its disk's 1,020 MiB around it.
- A host also releases a catalog page, a slot pool, the superblock and the header of a shared or deleted disk 20 to 40 ms after
  their last use, so other hosts do not wait for it.
- `check`, `disk info` and the return of a fenced host's batches release the locks that they take on
  headers, maps and batches.
- A host that finds no free extent returns another host's batch to the bitmap and takes from it.
  That waits for the other host, or for its fencing.

Locks are taken in this order: advisory locks, journal space, superblock, recovery record, slot pool, catalog
page, header, map, overwrite masks, batch, bitmaps ascending, stamps, data.

## Metadata format

Shard 0 is a sparse array of 4 KiB blocks. Integers are little endian, fields are packed, a string
or list starts with a `u32` count, and a block that was never written is the empty state of its
structure. `src/host/disk/layout.h` is the definition.

Every block outside the journals is a `u64` version, a `u8` [state](../../docs/guide/disaster-recovery.md#lost-blocks) (intact, incomplete, lost), a
`u8` that is 1 once a release with write intents has written it, a write intent (`u16` host plus 1, `u32` low
bits of the host epoch), and 4,080 bytes of payload.

| block index | payload |
|---|---|
| 0 | Superblock: magic `FVOLDISK`, `u32` format version (1), `u64` cluster id, `u64` required features, `u64` optional features, `u32` data shard count, `u32` host count, `u64` last recovered volume epoch |
| 1 + pool | Slot pool: `u32` count of slots ever used, `u32` first free slot |
| 2^19 | Recovery record: a copy of the `u64` last recovered volume epoch |
| 2^20 + 2 × host | Client summaries: `u64` override epoch of shard 0, list of (`u64` boot id, `u64` host epoch, `u64` sequence, `u64` start time limit, list of (`u32` pid, `u64` start time)), `u64` volume epoch with all bits inverted |
| 2^20 + 2 × host + 1 | Reserved disks: `u64` host epoch, `u8` reserves all disks, list of `u64`: a disk id, or for an attachment its disk id + 2^62 and its own id + 2^63 |
| 2^24 + 512 × host | Journal ring |
| 2^25 + 2,048 × host + 2 × data shard index + {0, 1} | Batch: `u32` count, `u64` host epoch, `u32` group, 256 × `u16` bit |
| 2^26 + 256 × page + CRC32C(name) % 256 | Catalog page: `u8` has next page, list of (name, `u64` id, `u64` size, `u64` cleanup limit, `u8` flags: 1 deleted, 2 [layered](layers.md#layers), 4 [moving](moves.md#design)). A layered entry continues with `u64` head, parent, owner, layer size, content id, volume epoch and creation time, and `u8` is pending and was cloned. A moving entry ends with `u8` state (1 leaving, 2 incoming, 3 moved), `u64` move id, `u32` source and destination pair, `u64` source disk id and destination volume epoch. A name that starts with `/` is hashed up to its `@` |
| 2^27 + slot | Header: `u64` id, `u8` is in use, `u32` next free slot, `u64` open count, `u32` last opener, `u64` last foreign open, `u64` writer revision, `u64` revision of the last policy change or read barrier, `u8` policy, `u32` newest writer's host, `u64` its open number, `u64` revision of its last permission to write, `u64` the same for the older clients, 16 unused bytes, `u8` hosts that may have opened the disk under 0.1.0 (0 not recorded, 1 none, 2 one, 3 several), `u32` that one host, owner and successor (each `u64` token, `u64` attachment id, `u32` host), list of `u64` tokens that can restore, `u64` volume epoch of their detaches, `u8` is attached, `u64` open number of a plain source, `u64` count of shrinks and policy changes, `u8` the plain source may have uncommitted writes, the migrations of a shared disk (each a source and a successor), `u64` count of the owner's resumptions, `u8` the policy is declared, the hosts of plain clients (each `u16` host, `u64` epoch), `u8` a plain client may be stale, `u8` that list is incomplete. At offset 2,048, a copy of the catalog entry |
| 2^28 + group | Bitmap: `u64` number of frees so far, 8,192 allocation bits, 8,192 marks of a repair |
| 2^29 + 256 × group + bit / 510 | [Stamps](overrides.md#mechanism): 510 × `u64` |
| 2^30 + 2^21 × slot + disk extent / 1,020 | Map: 1,020 × `u32`, each 0 for a hole or the volume extent plus 1. Bit 30 hides the parent layer. Bit 31 marks [lost data](../../docs/guide/disaster-recovery.md#lost-blocks) |
| 2^46 + 8,454,661 × slot + disk extent / 127 | Overwrite masks: 127 × 256 bits, the blocks of a lost extent that were overwritten |
| 13 × 2^44 + index | The [mirror](repair.md#mirrors) of a block of stamps or of a map, header included |

A disk id is `generation × 2^24 + slot`. Deletion frees the slot, and its blocks keep their versions.
Slot s belongs to pool `(s - 1) % 67`. A host creates disks from pool `host id % 67`, under an
advisory lock on the catalog buckets of their names, so hosts rarely wait for each other.
With N data shards, volume extent g is extent `g / N` of shard `1 + g % N`, and bit `g / N % 8192` of
group `g / N / 8192 × N + g % N`; growing the volume therefore moves nothing.

The first host that finds an unwritten superblock initializes it. A host refuses another format
version, and required features that it does not know. Every host sets bit 0 of them, for the mirrors, and bit 1, for attachments and layers.

## Journal

A transaction changes exclusively locked blocks in the host's cache and appends one record to the
host's journal. A first write takes about 55 bytes.

The changed blocks follow the record at once, as one atomic write. Only the mapping of a first write
leaves them to the checkpoint, and only if their stored copies already have the host's *write intent*.
The first such change of a block sets the intent, and the checkpoint clears it.

| structure | fields |
|---|---|
| block | `u32` CRC32C of the rest of the header and the used payload, magic `FVOLJRNL`, `u32` format version (1), `u64` cluster id, `u32` host, `u64` host epoch, `u64` sequence, `u64` replay position, `u32` used size, 4,040 bytes of the record stream |
| record | `u32` size, then deltas; it may continue in the next block |
| delta | `u64` block index, `u64` predecessor version, `u16` payload offset, `u32` size, bytes |

The ring has 512 blocks, or a sixteenth of `host.cache_size` or of the host's share of the smaller store if that is less (at least 4). A
*checkpoint* writes the changed blocks in place and advances the replay position. It starts when the
ring is half full, or a random 50% to 100% of `host.checkpoint_timeout` after the first transaction since
the last one. The journal transaction count in `status` is the number since the last checkpoint.

When a host is fenced, the primary of shard 0 replays its journal:

1. It reads the ring and ignores blocks of other epochs. A malformed block is an error.
2. It follows the stream from the highest replay position to the first block that is missing or not
   full, and drops an incomplete last record.
3. It applies each delta whose predecessor version equals the block's version, and skips those of
   newer blocks. A block that is older than the delta expects is an error.
4. After an error, or if the stream ends at an unreadable block, it
   [marks the blocks](repair.md#journals) that may lack changes. If it would have to mark a block because one is
   [unavailable](repair.md#unavailable-blocks), it marks none, and starts again after 500 ms.
5. It commits a record of the replay's completion, after which that epoch is never replayed again.

## Check

`fencevol check` reports extents that hold [foreign data](overrides.md#mechanism), or are leaked, mapped twice, both reserved and mapped, or in use
but free in the bitmap, as well as invalid names, headers and map entries. It runs while hosts work
and reports only what it has proven. An inconsistency in a group where extents were freed during the scan
leads to another scan; after 16 undecided scans the check fails with `busy`.

For each host, the primary of shard 0 also replays the journal without writing. That verifies the
checksum of every block of the ring, the records, and the version of each block that they change. It also
reads every metadata block, and names those that need a [repair](../../docs/guide/disaster-recovery.md#lost-blocks).

## Store space

Metadata takes up to 2 MiB of journal for each host, and for each disk one header block and one map
block and its mirror per 1,020 MiB in use. A full store refuses new headers and map blocks; see
[space credit](locks.md#space-credit). The blocks of a deleted disk stay in the store and are reused
with its slot.

### Overcommitment

A store holds only the blocks that were written or reserved. Write-zeroes with `NO_HOLE` reserves its blocks on both targets without
writing them, or fails with `ENOSPC` and leaves a part of them reserved. They count as `DATA` in `status` until they are trimmed, or zeroed without the flag.

| `volume_size` | A write fails with `ENOSPC` |
|---|---|
| Above the smaller `CAPACITY` in [`status`](../../docs/guide/monitoring.md#is-the-data-safe), as by default | When the stores are full, also within a mapped extent. Only a block that holds data or is reserved, and that no [snapshot](../../docs/reference/snapshots.md#space) has, can always be overwritten |
| At most that, while the metadata fits in [its reserve](store.md#sizes-and-limits) | Only if its extent is not mapped and the volume is full |

When a write finds the volume full, `status` warns until that host maps an extent again, for at most 15 minutes.

To preallocate a disk, zero it with `NO_HOLE`, and keep its guest from trimming. `qemu-img convert` and `nbdcopy` reserve nothing by default.
`nbdcopy --allocated` sends the flag, and so does a Linux guest for `blkdiscard -z` and for `mke2fs` without lazy initialization.
Run `fstrim` in the guest to release what it has zeroed with `NO_HOLE`.
