# K360: The simulator's checker rejected documented errors for unavailable metadata

- **Found by** a model developer, with seeds 4011657, 4039836, 4055908, 4059639 and 4059856.
- **Symptom.** `an open failed without cause`, or `a stale client succeeded` after a failed trim, while half of the reads of both targets failed.
- **Cause.** The checker was wrong. [A request or an open that needs an unavailable block fails](../rules/repair.md#unavailable-blocks), but it accepted that only for reads and writes.
- **Fix.** While a target has reported an unavailable metadata block, it also accepts failed trims and write-zeroes, and a refused open whose message names such a block. A failed flush, and any other refusal, remain violations.
- **Tests.** `Checkers.UnavailableMetadataJustifies*`.
