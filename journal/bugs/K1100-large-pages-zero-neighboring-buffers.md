# K1100: With pages above 4 KiB, a shrinking cache could zero dirty buffers

- **Found by** a model tester, by reading. No machine with such pages was available.
- **Cause.** `MADV_DONTNEED` rounds its length up to whole pages, and the cache passed runs of 4 KiB buffers.
- **Fix.** `HugePageSupply::discard_range` releases only the pages that lie wholly within the range.
- **Cost.** None with pages of 4 KiB.
- **Test.** `HugePageSupply.KeepsTheNeighborsOfARangeThatEndsWithinAPage`.
