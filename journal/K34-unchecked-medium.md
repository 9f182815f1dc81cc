# K34: A format trusted a medium that it had not checked

Recorded by reviews, all by models.

**Symptom.** A target formatted a file of 384 MiB with four foreign bytes, and a partition that starts at sector 63.

**Cause.** The blank test read only both ends and 1,024 samples. Nothing looked at the alignment.

**Fix.** The test reads the whole range, 16 requests at a time, and skips only the holes of a file. A format refuses a device, or a file on a device, whose blocks are not
aligned to its physical sectors. A partition of a disk that reports small sectors must start at a multiple of 4 KiB, because they may be emulated.

**Cost.** A format or a growth on a block device first reads all of the new space, so a replaced target starts its resync that much later.

**Open.** A store that an earlier release formatted on a misaligned partition opens with a warning. It may hold the only copy, and no write to it can be made safe.

**Tests.** Both tests of `test_store_guards.py` fail without the fix.
