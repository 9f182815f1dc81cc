# K1176: After `force` had undone a growth, the next growth exposed its writes

- **Found by** a model tester, after another had suspected it.
- **Symptom.** The grown range of a disk with a snapshot had old writes instead of zeros, and no bitmap listed them.
- **Cause.** `discard_tail` skipped a head with a parent, because such a disk cannot have shrunk. But `force` can restore old metadata beside new data.
- **Fix.** It discards the blocks that the head itself has beyond the size. It leaves a partial last block alone if that is inherited.
- **Cost.** A growth or a snapshot of such a disk fetches one mask, unless its size is a multiple of 1 MiB.
- **Test.** `LayerIoTest.AGrowthExposesNoWriteOfAGrowthThatARollbackHasUndone`.
