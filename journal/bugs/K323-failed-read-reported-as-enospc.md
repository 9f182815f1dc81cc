# K323: An unaligned trim or write-zeroes reported a failed read as `ENOSPC`

- **Found by** a tester, a model, who saw one such reply under read faults. That run was not repeated; a unit test shows one way to it.
- **Cause.** If a full store refuses to write part of a block, the host reads that part to see whether it is zeros already. If the read failed, the request got the write's error.
- **Fix.** It gets the read's error. This has no cost.
- **Test.** `FullStoreTest.AFailedReadOfAPartlyTrimmedBlockIsNoLackOfSpace` fails without the fix.
