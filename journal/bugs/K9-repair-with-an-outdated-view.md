# K9: A repair gave up data without `--allow-degraded`

Found by the operator tester, a model.

**Symptom.** With the peer paused just before the command, 4,096 of 4,096 saved blocks were lost, although the peer had
their map.

**Cause.** The command tested a view that it had fetched before the scan, which had itself waited for the exclusion.

**Fix.** No view is consulted. The primary reports such a block as `unavailable`, and gives no host its image.
`--allow-degraded` names the blocks to the primary, which takes each as lost until it is written or becomes readable.
That also gives up a sector that both targets fail to read for good.

**Cost.** A repair now also needs `--allow-degraded` for an I/O error on an in-sync target, if the other has no copy.
`check --json` has the new state `unavailable`.

**Tests.** `test_repair_waits_for_a_target_that_fails_as_it_starts`,
`UnavailableBlockTest.ARepairChangesNoUnavailableBlock` and `AbandonedBlockTest.*`. The tester's script passes.
