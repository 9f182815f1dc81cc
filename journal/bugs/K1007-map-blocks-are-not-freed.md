# K1007: Deleted disks keep their map blocks (open)

- **Found by** a model tester.
- **Symptom.** 8 KiB remain for each GiB that a disk has used, until the slot's next disk reuses them. That filled a store of 64 MiB.
- **Cause.** No metadata block is ever freed.
- **Why it is open.** A freed block loses its version, so a later replay [could map another disk's extent](../returning-space.md#map-blocks-k1007-open).
- **Test.** `test_deletion_frees_the_map_blocks_of_a_thin_disk`, an expected failure.
