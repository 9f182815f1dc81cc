# K341: `locks` gave some metadata blocks the name of another kind

Found by the core tester, a model, for the [discard masks](K408-discard-masks-stall-trims.md). Reading showed the same for other kinds.

**Symptom.** A block of stamps was called `allocation bitmap 268435456`, overwrite masks were the `extent map` of a disk that does not exist, and slot pools and the recovery record were the `catalog root`.

**Cause.** `locks` had its own list of the metadata's regions, which lacked the newer ones.

**Fix.** It takes the kind from `get_block_kind()`, as `check` does.

**Cost.** None.

**Test.** `BlockNames.NameTheKindOfEachRegion` fails without the fix.
