# K1004: Trims under a snapshot, and imported trims, never freed their space

- **Found by** a model tester.
- **Symptom.** 40 MiB stayed in use after the last snapshot's deletion, and the import of an 11 KB stream failed for lack of space.
- **Cause.** A partial trim stores zeros, which merges copied as data. A stream has its zeros in pieces of 256 KiB, so each was a partial trim.
- **Fix.** [Trim masks](../returning-space.md) let a merge free those zeros. The import joins the pieces of an extent.
- **Cost.** A trim that stores zeros also writes a metadata block, without waiting for its commit. `NO_HOLE` above an ancestor reads that block.
  The masks take 4 KiB for each 127 MiB of a layer with such trims, and a merge lists them with three requests for each 32 GiB.
- **Tests.** `SpaceReturn.*`, `test_incremental_import_of_trimmed_extents_takes_no_space`, `test_daily_incremental_backups_have_bounded_space_and_layers`.
