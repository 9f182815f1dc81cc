# K71: A disk's last, partial block could not be restored, or written by QEMU

Found by the operator tester and an earlier tester, both models.

**Symptom.** With the last block corrupt on both targets, a write or trim of the whole disk failed with `EIO`. With a
size that is no multiple of 512, `qemu-img convert` failed with `ENOSPC`.

**Cause.** A write that ends at the disk's end is partial, so it had to read the block. QEMU rounds the size up, and
clips only its reads.

**Fix.** If such a write or trim cannot read the block, it replaces the whole block, with zeros beyond the size. It
first verifies under the maintenance lock that the disk has not grown: padding every such write would let a client from
before a growth erase another client's data. The NBD server accepts a modification that ends exactly at the rounded
size, if the excess is zeros.

**Cost.** A deviation from the NBD specification for that request. A guest's data in those bytes still gets `ENOSPC`.

**Tests.** Two of `UnreadableLastBlock.*`, and both in test_unaligned_size.py, fail without the fix.
