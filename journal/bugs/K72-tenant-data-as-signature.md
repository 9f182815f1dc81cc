# K72: A tenant's data passed for a foreign signature

Found by the store tester, a model.

**Symptom.** A target exited with "it has the signature of crypto_LUKS", after it had replaced a grown store, or had lost both superblocks.

**Cause.** A new format of a grown store has larger segments, so old data lay between the roots, where every signature counts as foreign. Without superblocks,
a signature anywhere counted.

**Fix.** Formatting a damaged store again first zeroes the space before the first segment and after the last. Without superblocks, a signature does not count if the first root is
intact and the signature lies behind the superblocks. Such a store is written only on `force`.

**Cost.** A replacement writes a few segments more.

**Tests.** `GrowthTest.ReinitializedStoreHasNoDataOutsideItsSegments` and
`test_signature_in_a_segment_does_not_prevent_the_salvage_of_the_superblocks` fail without the fix.
