# K400: After a rollback, a lost map and lost stamps turned saved data into zeros

- **Found by** the core tester, a model, by reading.
- **Symptom.** The forced target had lost a map block and a stamp block, each with its mirror. `check --repair` printed `restored ... without lost data`, and 12 MiB of saved data read as zeros.
- **Cause.** The recovery zeroes extents whose stamps are unreadable, after it has marked their mappings as lost data. It found no mapping in the lost map. The repair takes data in unmapped extents as its evidence of a loss, and that data was gone.
- **Fix.** Each hole of a damaged map block counts as a mapping of those extents, so it is stored as lost data before they are zeroed.
- **Cost.** Holes of that block that were never written fail with `EIO` too, until they are overwritten or zeroed with `--zero-lost`.
- **Test.** `UnavailableBlockTest.ExtentsOfALostMapThatARecoveryHasZeroedAreLostData`. Its neighbour covers a lost catalog page, which was already safe.
