# K1362: A resync waited for a block that its joiner already had

Found by a model developer, when a change of the heartbeats' timing made `MetadataResync.AStagedBlockIsNotLost` fail.

**Symptom.** A metadata block was damaged on the source after the joiner had received it. The session ended, and the next one waited for that block for ever. The operator could only give it up.

**Cause.** A resync continues from its cursor, and so reads the last extents again. The joiner reported a staged block as pending until the end of the resync ([K242](K242-staged-block-counts-as-lost.md)), which needed that block.

**Fix.** The joiner sends its staged copy. The reply then has no log position, so the source accepts the copy only by its keyed checksum.

**Cost.** One more read for a repair during a resync of the metadata.

**Test.** `MetadataResync.ContinuesWithAStagedBlockThatIsCorruptOnTheSource`. `AStagedBlockIsNotLost` expected a read of such a block to be unavailable, and now expects it to succeed.
