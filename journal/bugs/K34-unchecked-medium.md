# K34: A format trusted a medium that it had not checked

Recorded by reviews, all by models.

**Symptom.** A target formatted a file of 384 MiB with four foreign bytes, and a partition that starts at sector 63.

**Cause.** The blank test read only both ends and 1,024 samples. Nothing looked at the alignment.

**Fix.** The test reads the whole range, 16 requests at a time, and skips only the holes of a file. A format refuses a device, or a file on a device, whose blocks are not
aligned to its physical sectors. A partition of a disk that reports small sectors must start at a multiple of 4 KiB, because they may be emulated.

**Cost.** A format or a growth on a block device first reads all of the new space, so a replaced target starts its resync that much later.

**Existing stores.** One on a misaligned partition at first opened with a warning, because it may hold the only copy. It is now refused before any write: a copy to an aligned partition loses nothing. Each write shares a physical sector with both neighbouring blocks, and a power cut can destroy that sector.

**Attempt.** A prototype ended each batch with an unused block, which the format permits. A unit test damaged both neighbours of every write in flight during random overwrites of a store of 16 MiB.
Saved data was lost in 6 instead of 68 of 100 cuts with the store 20% full, but still in 56 instead of 84 with it 90% full, where compaction writes between live blocks. It was dropped. These options were not built:

| Option | Why not |
|---|---|
| Leave a free block around every other write too | A new format. The superblocks, the segments and the dead runs of an existing store are adjacent already, and a full store has no room for the gaps |
| Shift the store in place | Those writes tear their neighbours too, and the partition may have no spare sectors |
| Save both neighbours in `data_directory` before each write | It needs two reads and a sync for each write, and a lock between the groups. It protects nothing if that directory is on the same partition |
| Hand over to the peer and exit | It gives up the second copy, which is what repairs such a block |

`test_store_on_a_misaligned_partition_is_refused_until_it_is_moved` uses a real partition.

**Tests.** Both tests of `test_store_guards.py` fail without the fix.
