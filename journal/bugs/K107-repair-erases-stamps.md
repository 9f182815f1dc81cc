# K107: A repair erased the data shard's stamps

Found by the core tester, a model.

**Symptom.** After a repair during which a stamp block was unreadable, a rollback zeroed 16 of 16 blocks that had been
saved in sync.

**Cause.** The repair copied the payload of the lost image, all zeros, over the intact data copy. The rollback took the
differing stamps as proof of foreign data.

**Fix.** An unavailable stamp block stops the repair (K6). A lost one is first restored from the data copy. If both
copies are lost, their stamps become a reserved value that means unknown, and a rollback that finds it on one side only
makes the extent lost data instead of zeros.

**Cost.** None.

**Tests.** `UnavailableBlockTest.ARepairKeepsTheOnlyCopyOfStamps` and
`ARollbackDoesNotTakeRebuiltStampsForProofOfForeignData` fail without the fix. The tester's script passes.
