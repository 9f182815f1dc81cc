# K1: A torn batch passed as written, and showed another disk's data

Found by the store tester, a model.

**Symptom.** After a power loss, 8 saved blocks read as pages of another disk, and `scrub` and `check` succeeded.

**Cause.** A data block's CRC32C was the only test of whether its write had reached the disk. A CRC is linear: all pages that end with their own CRC32C, such as
ext4's metadata, have the same one, whatever the seed. The stale page in a reused segment therefore passed. The digest of `check` summed the same values.

**Fix.** Data blocks and the entries of a batch have the low 32 bits of XXH3, seeded with the cluster id. Replicas compare these values, so they need a common key; the
pre-shared key can change, and the nonce differs between them.

| use of CRC32C | now |
|---|---|
| data blocks: recovery, reads, repairs, compaction and its test of a cached block | keyed |
| a batch's entries, and their parity's checksum, which decide whether they were torn | keyed |
| batch header | unchanged: it lies in one sector, and includes the nonce |
| checkpoint pages, roots, superblock | unchanged: no tenant's bytes are in them, and pages are synced before anything refers to them |

A read accepts either checksum. An index entry has no spare bit, and needs none, because a CRC equals a keyed checksum only by chance.

A resync gives an old block a keyed checksum on the joiner only, so the digests would differ. Keeping the CRC there would have left both the torn-write test
and the digest blind for all old data, and a second checksum would have outgrown the checkpoint budget of existing stores. Instead each read converts the CRC
that it has verified, in the index only, and a background pass reads every block once. Its cursor is in the checkpoint, behind the conversions that
it covers. Until it ends a replica has no digest, and `check` waits.

**Cost.** One read of all data after the upgrade. A block that is damaged during the pass keeps its CRC until it is repaired or read intact. The batch that was in flight when the
old program last stopped still has CRCs. XXH3 is no cryptographic MAC, and a tenant who learns the cluster id can search for collisions.

**Tests.** `EmbeddedCrc.*` fail with CRC32C. `StoreVersion1.ConvertedChecksumsGiveTheDigestOfNewBlocks` and `StoreVersion1.ConversionSurvivesPowerCuts` cover old stores.
The script passes.
