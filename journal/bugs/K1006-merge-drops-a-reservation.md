# K1006: A snapshot's deletion dropped a `NO_HOLE` reservation

- **Found by** a model tester.
- **Symptom.** A range was reserved after a snapshot, and read. After the snapshot's deletion, a write there failed in a full store.
- **Cause.** The merge copied the blocks of the cached mask, in which a reserved block that has been read is a hole.
- **Fix.** A merge into a disk's head also asks the primary for the mask, as a move does, and copies reserved blocks as zeros.
- **Cost.** One round trip for each copied extent.
- **Test.** `test_snapshot_deletion_keeps_a_reservation`.
