# Write-zeroes with `NO_HOLE`

## Problem

The NBD specification says that after `NO_HOLE`, writes to the range do not fail for lack of space. Here
the flag maps extents of the volume, but a store holds only written blocks. On a 64 MiB store, `NO_HOLE`
over 128 MiB succeeded, and the 42nd MiB of writes failed.

## Who sends it

Measured on an empty disk, as the allocated size afterwards. The guest ran Linux 6.1 on virtio-blk, in
QEMU 7.2.

| Client | Disk | Mapped by `NO_HOLE` |
|---|---|---|
| `qemu-img convert -n` or `nbdcopy` of an empty image | 1 GiB | Nothing |
| `qemu-img convert -n -S 0` | 1 GiB | Nothing: it writes zeros as data, and filled the store |
| `nbdcopy --allocated`; `write -z` in `qemu-io` | 1 GiB | All |
| `blkdiscard -z` in a guest, with `discard=unmap` or `ignore` | 20 GiB | All |
| `mke2fs -t ext4` without lazy initialization in a guest, likewise | 20 GiB | 474 MiB, with at most 6 MiB of data |

The guess that `qemu-img convert` sends it by default was wrong. Guests do, and they mean "zero this".
The host cannot tell them from a client that wants a reservation.

## Options

Release 0.2.0 had the last.

| Option | Why not, or why |
|---|---|
| Write real zeros | Conforms. But one `blkdiscard -z` of a 20 GiB disk would write 20 GiB to each target instead of 1 MiB, and could fill the stores for every other VM |
| A stored reservation for each extent, counted in the quota | Avoids those writes but fills the stores just the same, and adds state to the log, the checkpoints and the resync |
| Refuse `NO_HOLE` | The specification requires the flag wherever write-zeroes is offered. Without write-zeroes, clients write real zeros |
| Reserve in the volume, and let the operator choose the overcommitment | A volume that fits in the stores gives the full guarantee. A larger one is the operator's statement that space is promised twice |

The audit had only asserted that stores which hold the volume conform.
`test_no_hole_reserves_space_if_the_stores_hold_the_whole_volume` now shows it: another disk fills the
volume, and the preallocated one is still overwritten four times.
A volume of exactly the data capacity (159 MiB on a 256 MiB store) could also be written in full, four times.

That choice needs the capacity, and `status` did not show it: while writes failed with `ENOSPC`, it said
only "redundant". It now has a `CAPACITY` column, and warns from 90% on.

## The reservation

The default volume is overcommitted, so by default that success was a wrong answer. A reserved block is now an index entry without a location, as a lost block is.
The quota, the checkpoints, the change tracking and the digest handle it unchanged; only a record, a log entry and a mask in the resync are new.
A flag for each extent was not built: it cannot describe a part of an extent, and each of those four would need to learn it. The cost is 8 bytes of index for each block,
and that a guest's `blkdiscard -z` takes store space, as its `dd` always could.
