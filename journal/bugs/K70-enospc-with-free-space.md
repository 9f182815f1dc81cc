# K70: `ENOSPC` in a reserved range, and after small trims

Found by the cache tester and an earlier tester, both models.

## A reserved range

**Symptom.** With a volume of exactly the stores' capacity, the write of the last free MiB failed while other hosts
overwrote their disks.

**Cause.** Overwrites take credit too, and shards granted it down to the last 128 blocks. A write on another shard needs
up to 256 at once.

**Fix.** No credit is granted, and all is recalled, while fewer than 512 blocks are available.

**Cost.** Hosts write through in the last 2 MiB of a store, instead of the last 512 KiB.

**Tests.** `CreditWatermark.CreditNeverTakesTheLastExtentOfAStore` fails without the fix. The tester's script had no
failure in 66 passes.

## Small trims

**Symptom.** A disk was filled and then trimmed completely, 512 KiB at a time. 72 of 100 writes to a second disk failed,
with an empty store.

**Cause.** Only a single request that covered an extent freed it.

**Fix.** For each open disk, a host remembers the parts of extents that it has trimmed, less those that it has written
or reserved since. When they cover an extent, it takes the map block's exclusive lock, reads the extent, and frees it if
it is all zeros. So the memory only picks the moment, and another host's write in between is safe. Reading the extent
after every small trim would need no memory, but would free what `NO_HOLE` has reserved.

At first the memory also outlasted another host's `NO_HOLE`, whose reservation then ended. A remembered range now counts only
while the host has released no lock of that extent, which any other host's request needs.

**Still open.** That memory misses trims on different hosts, with a close of the disk or another host's use of the extent in between, and
before the extent's first write. An empty extent with a reservation and one without are stored alike, so a fix must record the reservations or the trims
in the metadata. A flag for reservations would be missing in existing volumes, whose reservations a small trim would then end.

**Attempt: discard masks** (commits ddad912 and 9335582, reverted). Each extent had a mask of 256 bits in the metadata. A small trim set the bits of its whole blocks,
`NO_HOLE` cleared them, and a full mask started the same check as above. Aligned trims of different hosts and opens then freed an extent, and 3,000 seeds passed.
A tester then found [three faults](K408-discard-masks-stall-trims.md). A mask needs store space, which a trim must never wait for, and the trims that precede the first
write would need masks for every hole. Each small trim also cost a metadata write, and `NO_HOLE` failed while a mask was unavailable. That is worse than the bug.

**Cost.** One read of each such extent, and a lookup in each write.

**Tests.** `SmallDiscards.*`, of which three fail without the fixes. `tests/known_bugs/test_trims.py` has the expected failures.

## A full volume was not reported

**Symptom.** One guest zeroed a thin disk of the volume's size with `NO_HOLE`. Other disks got `ENOSPC`, while `status`
showed empty stores and no warning.

**Fix.** A host reports that a write has found the volume full, and `status` warns.

**Still open.** The guest can still take every extent, as it could by writing: the sizes of the disks may exceed the
volume, and there are no quotas. Nothing warns before the first write fails.

**Cost.** One byte in a host's heartbeat.

**Tests.** test_full_volume.py fails without the fix.
