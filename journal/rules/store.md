# The block store

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

Each target keeps its blocks in one file or block device. The store is log-structured and generational: a
write reaches the disk in a batch of the log, and stays there until [compaction](#compaction) moves it.
Each shard group (target thread) has its own log, checkpoint stream and compaction. All groups share
one pool of fixed-size segments.

## Sizes and limits

| item | value |
|---|---|
| store size | 4 MiB to 16 TiB; the rest of a larger device is unused |
| segment size | 1/256 of the store, between 32 KiB and 4 MiB; larger above 512 GiB, so that there are at most 131,072. A replacement takes smaller segments if only they give it its peer's capacity, which lowers its [limit of growth](../../docs/guide/growth.md#grow-a-store) |
| capacity (sum of all quotas) | about 85% of a store of 16 GiB or more, 75% at 64 MiB to 1 GiB, 48% at 4 MiB |
| metadata reserve, part of the capacity | 1/8 of it, at most 512 MiB or 1/1024 of it, whichever is more. Further metadata takes unassigned space; once that is gone, new disks and extents are [refused](locks.md#space-credit) |
| index memory | 8 bytes per block and about 160 per extent; 40 bytes for an extent with one block. Entries are allocated in pages of 64 extents |
| log replayed at a restart | for each group, about 1/32 of the store, at most 512 MiB |
| tombstones | for each shard, 1/8 of the store's block count divided by the shard count |

A tombstone records that an extent was discarded. Beyond the limit the store drops them, and a
replica that has missed a dropped discard is copied in full.

`format` allocates the file without writing it. The log uses only segments that have [no sector of zeros](#format), so the target
keeps a few free segments ready: it reads each once, and fills it with a pattern if it has zeros. While it is idle, it also fills the
unwritten segments of a file, at half speed. Data that reaches unfilled space is therefore written at half the disk's bandwidth, unless
its batches have at least 512 KiB and a segment at most 16 MiB. Those [use unfilled segments](../disk-overload.md#a-new-store-is-written-once).

## Devices and files

A target writes only to its own store or to a blank device. It checks that at every start, and so do
`format` and `target grow`.

| `store_path` names | The target |
|---|---|
| its own store | opens it |
| a blank device or file, or nothing in `data_directory` | waits, and formats it once another target serves every shard. An empty file gets `target.store_size` |
| its own store, damaged beyond [repair](#recovery) or truncated | does the same, once that target has [verified its own blocks](replication.md#limits). If no other target can serve, [`force`](#salvage) opens what is left |
| the file or device that last held its store, which now reads as zeros | does the same, because that may be a misread |
| nothing outside `data_directory`, a dangling link, or a path whose last file system is not mounted | waits for it, and creates nothing |
| a store without superblocks | waits, because it may be another target's. If another target serves every shard, erase it; otherwise use [`force`](#salvage) |
| another target's store, a signature that libblkid knows (file system, partition table, LUKS, swap, LVM, RAID), or unknown data | exits, and names what it found |

A waiting target looks again twice a second, and `status` shows `no usable store` with the cause. Unless its
store is blank, a rebooted peer waits for it too, because it may hold the newer log. Stop a waiting target
before you copy a store to its path or device, or it finds the incomplete copy.

*Blank* means no signature, and only zeros. The whole device is read before its format, which takes
about 17 minutes for each TB at 1 GB/s; the holes of a file are skipped. A signature also counts against an intact store, unless it lies in a segment,
where it is a tenant's data, as it can be behind an intact root if the superblocks are lost. `target grow` requires that the added space is blank.

The monitors record which file or device holds each store. A file is identified by its inode and birth time, and a block device by its
WWID, serial number, UUID or backing file, and its partition's offset. A device without any of these counts as the same one.
So erasing a store does not make its device new. If a rebooted peer waits for it, attach another device, or [force](../../docs/guide/disaster-recovery.md#force-a-node) the peer.

### Reserved space

At every start the target allocates the holes of a sparse store file, and copies the extents that it shares
with a reflink copy or a snapshot. It waits while the file system lacks the space.

| File system | Store file |
|---|---|
| ext4, XFS | supported |
| btrfs | created with copy-on-write disabled. A file without that attribute, such as a restored copy, is refused: run `chattr +C` on the directory, and replace the file with a copy by `cp --reflink=never` |
| ZFS, bcachefs, NILFS | refused, because they reserve nothing. Copy the file to a block device with `dd` |

A snapshot of a running target's file voids the reservation until the next start, and a thin volume or an
overlay hides what is below it. If the space runs out there, the target exits as at any failed write.

### A store that disappears

A running target notices within a heartbeat that its file was deleted, replaced, renamed or truncated, or its
device removed, and within about a second that its superblocks were overwritten. `status` then
says `its store is lost`; `check`, `scrub` and a drain of the peer fail. The store does not count toward `min_copies`,
so writes wait until an in-sync target has a store that a restart finds. The only in-sync target checks its file before each acknowledgement.

| Situation | Result |
|---|---|
| The peer is in sync | The target hands its shards over. Unless its store was truncated or overwritten, the peer then reads all its own blocks, and repairs them from that store. The target then exits |
| The peer is in sync, but `status` says that its store is unreadable | The target stays in sync until the peer's disk reads again, or is replaced and resynced |
| The peer is behind, down or drained | The target serves reads and the resync from its open descriptor until the peer has caught up, and a drain is cancelled |
| The same, and the store was truncated or overwritten | The resync copies what is still intact, and overwrites nothing else on the peer. If it waits for an unreadable extent, stop the target and [force](../../docs/guide/disaster-recovery.md#force-a-node) the peer |
| Both stores are lost, and only one was truncated or overwritten | That target exits. Keep the other running. Delete the damaged store and start its target; the other then exits |
| Both stores are deleted or renamed | Restart the target that is second in the configuration. It gets a new store, and the first one then exits |

Renaming the file back ends the condition, and so do superblocks that read intact again. A target whose store was deleted ignores SIGTERM while it is in sync.

### Deleted stores

An open store file has a second hard link, `STORE_PATH.link`, so a deleted store survives SIGKILL and a reboot. A clean stop removes that link,
unless it is the file's last name. The next start then renames it to `STORE_PATH.deleted.N`, and `status` names it while the target waits.

| Goal | Action |
|---|---|
| Restore the store | Rename that file to `store_path` |
| Replace it | None. The file is removed once the target is in sync again. If the file system has no space for both, it is removed once the peer has verified its blocks |
| Save a store of which both names were deleted | Send the target SIGSTOP, copy the `/proc/PID/fd/N` that `status` named to `store_path`, run `sync`, and then kill and start the target. **SIGKILL or a reboot before that destroys the data** |

The target logs a warning if it cannot create the link, as in a directory that it may not write to.

## Format

All integers are little endian. The unit is the 4 KiB block. The checksum of a data block, and of a batch's entries, is the low half of
their XXH3, seeded with a random key that no command or metric shows, so no tenant can make two contents share one. The stores of a pair
share that key through the monitors' view. All other checksums are CRC32C.

In a segment, each 512-byte sector of zeros is stored as a pattern: `FEVZEROS` and the nonce, 32 times. Data that equals the pattern is stored as
zeros. Other sectors are stored unchanged.

```
| superblock x 2 | checkpoint root x 2 for each group | ... | segment | segment | ...
```

The roots are spread evenly over the leading segments. [Growth](../../docs/guide/growth.md#grow-a-store) therefore
changes only the segment count in the superblock, and is limited by the room for a root.

| structure | content |
|---|---|
| superblock | size, checksum, magic `FEVSTORE`, version 4, cluster id, target id, the group of each shard, nonce, layout, store id (from the nonce's SHA-256), checksum key |
| checkpoint root | size, checksum, nonce, group, generation, the range and segments of the checkpoint stream, the sweep's position, the log position, compaction's write position |
| log segment | a block with a copy of the first batch's header, then batches |
| compaction segment | data blocks only |
| summary | in the last blocks of a log or compaction segment of at least 256 KiB: for each of its blocks, 64 bits with the shard plus 1 above bit 50, and the block index below |
| checkpoint segment | chunks of pages (checksum, payload size, kind, payload), each followed by a page with their XOR |

Version 1 lacks the parity and the summaries, and can have data in their blocks. Such a store becomes
version 4 when it is opened, and its checkpoint stream is
protected once a sweep has replaced it.

The nonce is a random 64-bit value that each format chooses and that never leaves the store. It is zero in
the superblock until the format is complete, so an interrupted format leaves a blank store. Every
batch header, root and page checksum includes it, so data of a tenant or of an earlier format cannot
pass for one of them. Sequence numbers reject the store's own stale structures.

Versions 1 to 3 have their own encodings of a shard's state, which are only read; version 1 has no
quota in it. Opening such a store rewrites only its superblock, after which older programs refuse it.

Versions 1 to 3 stored zeros unchanged; a block's checksum tells what its stored zeros mean. Versions 1 and 2 gave each data block a CRC32C, and
version 3 used the cluster id as the key. Reads still accept both. After any change of the key a target reads every block once in the background, and
replaces its checksum in the index; each shard uses the disk for a quarter of the time, and continues after a restart. `check` waits for that up
to its timeout, and then reports that the replicas were not compared.

### Log

```
batch = header | continuation segments | commit marks | entries | parity | padding | data blocks
        | end marker, own parity, padding | data parity
header = nonce, group, sequence, continuation count, metadata size, data block count,
         metadata checksum, header checksum                                   (40 bytes)
```

A batch holds what the group's shards appended while the previous batch was being written, up to
1 MiB of data. It is one `O_DSYNC` write, and the next one starts only after it. No block that
recovery can need is written again, apart from the end marker. A batch that does not fit in the rest of
its segment starts a new one; only a batch that is larger than a segment has continuation segments.

| entry | meaning |
|---|---|
| record | a record of the shard's replicated log, with a checksum for each data block |
| truncate | removes the tail after an LSN |
| install blocks, install state, clear, drop of the history | resync |
| publication | moves the blocks that a resync has staged at extent 2^40 and above into place, and installs the state |
| repair | a new copy of a corrupt block |

The parity is the XOR of the blocks of the *previous* batch, from its header to its last entry, with their
location and checksum. It is at most one block long, and usually fits in the padding.

The end marker has the form of the next batch's header, with bit 31 set in its group. Behind it are the batch's own parity, and a block with the
odd parity of its data blocks, so any one block of the last batch can be restored. The next batch overwrites the marker before it counts as durable:
with its header, or with two copies of a marker that names its new segment. A marker that names none therefore proves where the log ends. Bit 62 of the sequence
numbers is set in a log that has end markers, bit 61 if a batch without data has a data parity too, which is all ones, and bit 60 if the marker has that second copy.

The commit marks give each shard's committed LSN and change floor. They travel with the next batch,
or alone after 20 to 40 ms without one.

### Checkpoint stream

The stream lists each change to the committed state: map, unmap, move, new copy or checksum, commit of a record, clear, drop of the history or of the staged blocks. For
each byte of those, a sweep adds four bytes of snapshots, or one while the stream is below 128 MiB and
below the group's share of 1/72 of the store: first the shards' states, then the extents
in order. The stream begins where the previous sweep was at the extent that the current one has
reached, so it is about one sweep long. A checkpoint appends the
uncommitted tails, syncs the file, and writes the two copies of the root, one after the other.

A scrub writes the end marker, the whole stream and the roots anew, so that a restart needs no page and no batch header that is older than the scrub. `fencevol scrub` also repairs the superblocks.

A segment becomes free when a checkpoint is durable at whose start neither the index, nor a tail, nor
a read in flight referred to it. The same condition lets compaction overwrite a single dead block.

## Recovery

1. Sync the file, write both superblocks again, and read the first two blocks of every segment to find the logs.
2. In each group, in parallel: apply the checkpoint stream, then replay the log. Write the roots and the data of the
   last batch again, because a cache can keep a failed write readable without ever writing it.
3. Write an end marker into a new segment, and then a checkpoint. The log continues there, with a gap in its sequence numbers.

Step 3 makes the end of the log permanent, so no acknowledged record may follow it. A position is *known* if a marker or the
monitors' committed floor shows that it was durable here. It is *exact* if it covers every acknowledgement: that of a marker, unless another
machine has run the target since, and the floor of the only in-sync target. None is exact during a [cold start](membership.md#cold-starts), because the monitors' disks may be old.

A log that lacks its end marker counts as torn. If it also lacks a known position, it is misread, or an old copy that was made during a write. It then
stays closed like an unreadable one, and [`force`](#salvage) opens it as an old copy.

A torn write leaves the old or the new bytes in each sector, and neither are zeros. So a block of the log with a sector of zeros counts as unreadable.
If unreadable blocks or a header with flipped bits can hide a whole batch that no parity restores, the store opens only if its log reaches exact
positions. Blocks of earlier batches hide none. Otherwise the target reads it again twice a second. From 5 s on it also opens, and then catches up, if a peer
serves without it.

After a reboot of both targets, such damage [needs the operator](../../docs/guide/troubleshooting.md) if it lasts, because the peer's disk could be an old copy. With read errors
on both, only `force` ends the wait.

The table applies to unreadable blocks too, except that a store that they make unusable is never formatted, because it may be intact. Erase
it if the peer serves every shard.

| damage | result |
|---|---|
| unused space | none |
| a summary | compaction rebuilds it from the index |
| a data block | it reads as corrupt until it is repaired from the peer |
| one block of the last batch, or a data block and the end marker | it is restored from the parities behind the end marker |
| several data blocks of the last batch | they read as corrupt if the batch has a known position, and no later one of its shards is known. Otherwise it is dropped as torn; if the peer is blank, the target may then [need `force`](membership.md#limits) |
| one copy of the superblock or of a root | it is rewritten from the other copy |
| one or both copies of a segment's first header | the other copy is used, or the marker that names the segment and the parity |
| the end marker alone | the log ends there, as a torn one. A log of format version 3 has no second copy, so it needs exact positions, its peer or `force` |
| one page of a checkpoint chunk | it is rewritten from the parity |
| one block of a batch's header and entries | it is restored from the next batch |
| the same in the last batch, and its end marker | if it is torn and has no known position, it is dropped. Otherwise the target needs its peer or `force`, as above |
| the whole end of the log, overwritten beyond recognition | the log ends before it as if it were torn. If it lacks a known position, or has a sector of zeros, the target needs its peer or `force` |
| two blocks that share a parity, or both copies | the store is unusable |
| a failed write | the target exits. Copy the store to another device with `ddrescue` |

### Salvage

`fencevol force TARGET --accept-data-loss` first makes a target without a usable store open what it can:

| damage | loss |
|---|---|
| both superblocks | none. They are derived from the configuration and the roots, so check `store_path` first |
| the log | the damaged batch and the later ones of its group. Unless they reach exact positions, its shards count as an old copy, also after a restart, so they serve only through the [override](../../docs/guide/disaster-recovery.md#force-a-node) |
| the checkpoint stream or both roots; a truncated or missing store | `force` is refused. Force the other target |

If the running peer then has the newer log of a waiting shard, or the monitors have no quorum, the command fails without an override. [Compare the logs](../../docs/guide/troubleshooting.md#a-node-waits), and run it again.

## Compaction

The most recent log segments are the **young generation**. Its size is half of the space that holds no
live data, and at most `target.cache_size`. All other data is in the **old generation**.

| Situation | Action |
|---|---|
| A segment leaves the young generation. At most 40% of it is live, or up to 70% if the old segments are as dense, and its blocks die more slowly than they did at first | The survivors are copied from the cache, and the log reuses the segment. Skewed overwrites thus stay in a small part of the disk |
| Any other segment leaves it, as under sequential or uniform writes | It becomes old where it is, and gets its summary |
| Less than 1/32 of the segments is free above the reserves, and the best old segment is at least a quarter live | Copies fill the dead runs of old segments, instead of free segments |
| Less than 1/64 is free | The best segments of either generation are evacuated too |

Segments are ranked by `dead blocks x sqrt(age) / live blocks`; a group waits if another has a victim that is
twice as good. A segment's summary names its blocks, and each entry is verified in the index. If that does not
account for every live block, one scan of the index rebuilds the summaries of the best 1/16 of the segments, at
most 64 GiB. That happens for segments that were young or being filled at a restart, and for those of version 1.

Compaction leaves a block in place if its read fails or it differs from its checksum, and the target repairs it from
the peer at once. The segment is tried again after 0.1 s, doubling up to 13 s. Without a peer, the block keeps its
segment from the log until it is overwritten or discarded. The dead runs of that segment remain usable for its group: if no other victim is left, they take the blocks of a full segment.
If damaged segments leave the log no space, [grow the store](../../docs/guide/growth.md#grow-a-store). `status` warns of a target whose reads have failed in the last 15 s.

Compaction computes for about 50 us at a time, pauses between short groups of requests, and speeds up as it falls
behind. Shortly before the log must wait for it, a turn can take 1 ms. Each byte of data costs the following bytes
of compaction, beside about 1.13 for the log with its headers, and 0.02 to 0.07 for checkpoints:

| Live data in the store | Skewed overwrites: written | read | Uniform overwrites: written | read |
|---|---|---|---|---|
| 20% | 0.18 | 0 | 0.02 | 0 |
| 50% | 0.28 | 0 | 0.35 | 0.52 |
| 75%, about 90% of its capacity | 0.47 | 0 | 0.80 | 0.72 |
| 82%, almost all of its capacity | 0.59 | 0.01 | 0.94 | 0.76 |

These are from `fencevol-store-bench --targets 1 --groups 3 --store-size 4G --cache-size 1G --fill FRACTION
--rates 0 100000 100000`, with blocks of 4 KiB. At a low rate, batches are small, and their headers raise the log's
share. Dead runs are short: a store that is 75% full needs about one write request for every three blocks that
clients write, so it needs an SSD.

The cache (`target.cache_size`) holds the live blocks that were written most recently. It serves
reads and compaction; a scrub always reads the disk. It grows on demand, and a thread touches its
next 8 MiB in advance, because the first access to a huge page can take milliseconds.

`fencevol statistics` prints each store's written bytes, free segments and commit times.

| user of a free segment | must leave |
|---|---|
| checkpoint stream | nothing |
| compaction | the unused part of the checkpoint budget (3.4% of the store, and room for the shards' states) |
| log | that, and 1/128 of the segments |

Quotas keep a tenth of the remaining segments free of live data, so a full store always has a victim,
and accepts overwrites and discards. Overwrites that are not committed yet occupy that tenth; if they
fill it, the log waits until some are committed or truncated. That is not reported as a disk stall.
If both stores wait, each primary excludes its backup, commits, and resyncs it.

Metadata that needs no admission, or release 0.1.0, can fill more than half of that tenth. The log and
compaction of such a store may use half of the unused checkpoint budget, so that it can be emptied.

## Tests and benchmark

```
build/tests/store_test
FENCEVOL_STORE_SEEDS=1:1000 build/tests/store_test --gtest_filter='StoreModel*'   # prints coverage
build/bin/fencevol-store-bench --dir DIR --store-size 4G --rates 50000 105000 0
```

The benchmark runs two stores on one disk, with two groups each and records of five blocks. A rate is
in blocks per second and target, and 0 is a closed loop. It verifies a sample of the blocks, and
leaves its files for the next run.
