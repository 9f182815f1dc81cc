# K594: A migrated VM with qcow2 inside LUKS cannot write

- **Found by** the clients tester, a model.
- **Symptom.** The source allocates a cluster after the destination's start. The migration completes, and the destination's first write fails. No saved data is lost.
- **Cause.** The host discards a destination's early reads when it rereads a qcow2 header. Inside LUKS that read is a whole sector of ciphertext.
- **Tried.** To discard the reads whenever the first sector of a LUKS payload is read again. The test below then passed. But with a plain LUKS image that is the guest's sector 0:
  a migrated VM read a block, its resumed source overwrote and saved that block, and after a second read of sector 0 the migrated VM could replace it. Without the change that write is refused.
  So the change was undone. The host has no key, and cannot tell the two layouts apart by content. [K479](K479-image-at-an-offset.md) is similar.
- **Test.** `test_vm_with_qcow2_inside_luks_migrates` in `tests/known_bugs/test_images_at_offsets.py`, an expected failure.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** An attachment tracks no reads. Through a plain name the write is still refused, which is now a documented limit. Tests: `tests/cluster/test_block_graphs.py`.
