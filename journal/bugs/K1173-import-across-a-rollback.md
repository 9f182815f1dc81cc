# K1173: An import that spans a rollback succeeds with missing data

Found by a model tester, who blocked the command's standard error after its transfer, and forced an outdated target. The new snapshot lacked half of its data,
and was listed as verified.

**Cause.** A rollback ends a transfer's session, but the snapshot and the rename that follow it are requests of their own.

**Fix.** Imports and full clones read the pair's volume epoch before their first write, and compare it before and after the rename. An incremental import was
safe, because its commit tests the epoch of its base.

**Test.** `test_import_that_spans_a_rollback_fails`.

**Cost.** One search for the disk and three queries of the monitors for each command.
