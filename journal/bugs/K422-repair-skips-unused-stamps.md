# K422: `check --repair` left a corrupt block of unused stamps

- **Found by** the operator tester, a model.
- **Symptom.** A stamp block of a data shard was corrupt on both targets, and all its extents were free. `check --repair` succeeded without a change, and `scrub` failed for good. After a full resync, so did `check`.
- **Cause.** Only a repair with `--allow-degraded` read the stamps that no extent needs.
- **Fix.** Every repair reads them, and rewrites a block or mirror that it cannot read. If the stamps are unavailable, that still needs the flag.
- **Cost.** 34 more reads for each 8 GiB of the volume in a repair. With an empty volume of 8 TiB it took 0.33 s instead of 0.12 s, and with 128 TiB 4.8 s instead of 1.5 s, in one run each.
- **Test.** `RepairTest.UnreadableStampsOfFreeExtentsAreRewritten` fails without the fix.
