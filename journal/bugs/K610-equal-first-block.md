# K610: A new write that began as an earlier one made a relayed QEMU stale

- **Found by** a tester, a model. The second fix of [K493](K493-repeated-writes-through-a-proxy.md) had introduced it.
- **Symptom.** After a clean restart, a write to a shared disk got `EIO` for good if its range and its first 4 KiB equalled those of the client's last write.
- **Cause.** A write was identified by its first block, but compared with the disk as a whole.
- **Fix.** A relayed write is split at extent boundaries, and each part has a checksum. A part whose checksum differs from the earlier write's is applied.
- **Cost.** A CRC-32C of each relayed write, and version 2 of the file `relayed-clients`. If low memory splits the two writes differently, the first block decides, as before. A repeat whose buffer the guest has changed in flight counts as new in each changed part.
- **Test.** `test_new_write_may_start_as_the_last_one_did`.
