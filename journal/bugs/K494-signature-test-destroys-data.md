# K494: A test of the superblocks' salvage sometimes destroyed the data that it then expected

Found by a fixer, a model.

**How it showed.** `test_signature_in_a_segment_does_not_prevent_the_salvage_of_the_superblocks` waited in vain for the resync, in 4 of 32 runs under load.

**Cause.** The test wrote a RAID signature into the last segment of the only in-sync store. That segment is used first if the prewriter has finished. Exactly the four runs with data there failed:
the resync waited for the damaged block, as it must since K415.

**Fix.** The test's store is a written file, whose segments are used in ascending order. It also asserts that the signature replaces no data and is recognized. It passed 96 runs under load.
