# K1140: A repair repeats entries, and can free a deleted template

Suspected by a model tester, and shown by a unit test. With several lost pages of one bucket, each got the same entries. Entries that returned after the last page were missing from a catalog that seemed whole, and a lost clone's template was freed.

**Cause.** The pages were rebuilt first, and the collector trusts every scan that succeeds.

**Fix.** Each entry goes to one page, and the damaged pages are rebuilt last. Each layer that a lost entry may have needed gets a name first.

**Tests.** `SnapshotRepairTest.TheRepairOfSeveralPagesOfABucketKeepsEveryEntryOnce` and `TheDeletedTemplateOfALostCloneIsKept`. No test shows the loss after an interruption, which comes from reading.

**Cost.** None.
