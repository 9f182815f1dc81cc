# K24: A lost superblock repeated an old rollback's recovery

Found by a review, and shown on real processes by the operator tester, both models.

**Symptom.** With the superblock and one copy of stamps damaged on both targets, data that was saved after the rollback
became lost data.

**Cause.** Only the superblock recorded the recovered volume epoch, and its substitute has zero.

**Fix.** A second block, the recovery record, is written in the same transaction. Either one proves the recovery, and
restores the other. A volume of an earlier release gains it at its first open. If both are lost, the recovery still runs
again, which costs no data while each block of stamps or its [mirror](K33-cost-of-one-lost-block.md) is readable.

**Cost.** One more metadata block after a rollback.

**Tests.** `UnavailableBlockTest.ALostSuperblockDoesNotRepeatARecovery` fails without the fix. The tester's script
passes. `test_lost_records_of_a_recovery_lose_no_data` damages both records and a block of stamps.
