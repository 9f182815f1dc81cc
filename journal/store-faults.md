# Foreign devices, lost stores and bad blocks

Model-labelled trials of a6518d9 found five faults at the boundary between a target and its disk. One flipped
bit in the last batch reverted 16 saved blocks. A target overwrote an ext4 device. An unlinked store stayed
`redundant`. One unreadable sector of unused space stopped the only in-sync target. A target never looked again
for a late device.

## A damaged last batch

The disk cannot tell it from a torn one. A commit record after each batch could, at the price of a second sync.
The position marker and the monitors' floor already know what was acknowledged, so recovery asks them, and only
in this case. The same query settles unreadable blocks: if the log reaches every known position, they hid nothing.

## Redundancy of the log's metadata

| Option | Cost for a batch with one data block (8 KiB) | Covers the last batch |
|---|---|---|
| A second metadata block in each batch | 50% more bytes on the commit path | yes |
| The previous batch's parity in the next batch (chosen) | about 200 bytes of padding | no |
| Only `force` | none | no; one bad sector loses up to 512 MiB of log |

These are sizes computed from the format; nothing was timed. The parity is at most one block, and adds a block
only if two consecutive batches together have 4 KiB of metadata. The batch with the commit marks follows a commit
within 40 ms, so only a crash in that time leaves acknowledged records unprotected.

A checkpoint chunk of 63 pages gets one parity page, 1.6%. The first design gave that page its own address. A
damaged last page of version 1, followed by a new chunk, would then have been "restored" from that chunk's
parity. The page is therefore checksummed with the address of its chunk's first page.

## Ownership

- Probing only when no superblock is intact is not enough: `mkswap` and `sfdisk` leave the second copy, from which
  the target would have "repaired" the first.
- Refusing every signature lets a tenant stop a target, because a guest's RAID superblock can land in the store's
  last 64 KiB. Signatures inside segments and roots are ignored.
- Reading all of 8 TB takes about an hour at 2 GB/s, so *blank* is sampled. Unknown data that avoids both ends
  and is smaller than 1/1024 of the device can be missed.
- `format` wrote the roots first. Interrupted, it left content without an owner, which is now refused, so the
  superblock comes first.
- A third superblock further in would repair the loss of both without an operator. It would also survive when a
  program without a signature reuses the device, and the target would then overwrite that data. `force` derives
  the superblock instead.

## A missing store

An empty data directory is the documented way to replace a disk, and it is also what an unmounted file system
looks like. /etc/fstab misses mount units and manual mounts, and the runtime directory does not survive the reboot
that causes the problem. The view therefore records the store's mount point.

## A lost store

Exiting at once destroys an unlinked only copy. Staying for ever lets `min_copies = 2` count a copy that no restart
finds. The monitors treat the target as drained, and it exits when it is in no in-sync set. It keeps acknowledging
writes while it is alone: the alternative stops the volume for a mere rename, and protects none of the earlier data.
A [review](review-old-disks.md) later chose that alternative.

## Copy-on-write

`FALLOC_FL_UNSHARE_RANGE` exists only on XFS. Rewriting the shared extents with their own bytes works on XFS and on
btrfs files without copy-on-write, and is tested on both. ZFS, bcachefs and NILFS are refused by their `statfs`
type; the development kernel has none of them, so that is untested.
