# K479: A migrated VM with an image at an offset cannot write

- **Found by** the clients tester, a model.
- **Symptom.** With qcow2 above a `raw` node that has an `offset`, the migration completes and the destination's first write fails. So it does with a copy-on-read filter there. No saved data is lost.
- **Cause.** The destination reads the image's metadata at its start, and again when the migration ends. The host discards the earlier reads only for a header at offset 0.
- **Why there is no safe fix.** In a trace of QEMU 7.2, the activation sends the same six reads as an open. A disk with an image at an offset can hold further images,
  and the host does not know their bounds. So the requests of an activation equal those of a running VM that has read image B and attaches image A again. That guest still relies on its reads of B.
- **Rejected**, by that argument and without building them: to discard the reads at a header of any offset; to do so only for the second read of one header;
  to replace an entry when its range is read again, which a guest can do while it still uses the first result. Each would let a guest write after outdated reads.
  The filter's block status at an offset is likewise not distinguishable from that of a block job.
- **Test.** `tests/known_bugs/test_images_at_offsets.py`, an expected failure.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** An attachment tracks no reads. Through a plain name the write is still refused, which is now a documented limit. Tests: `tests/cluster/test_block_graphs.py`.
