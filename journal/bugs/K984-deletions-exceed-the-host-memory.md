# K984: Concurrent snapshot deletions exceeded the host's memory

- **Found by** a model tester.
- **Symptom.** One command deleted snapshots of 64 disks, and the host grew to 590 MiB instead of the promised 163. 128 deletions of clones beside 10,000 disks took over 800 MiB.
- **Cause.** Each of 64 merges copied up to eight extents at once, through buffers that nothing counted. Each deletion also kept a graph of the whole catalog.
- **Fix.** All merges of a pair share 16 buffers for large runs and 256 for small ones, which is at most 20 MiB.
  Four deletions scan the catalog at a time, and each keeps only the layers that concern it.
- **Cost.** Fewer large reads are in flight when many disks are merged at once.
- **Many pairs.** Each pair was guaranteed 1/64 of the cache, of the dirty limit and of the locks, so 128 pairs took twice each. Beyond 64 pairs, the guarantee is now an equal part
  (`HostBudget.SharesOfManyBusyPairsDoNotExceedTheTotal`). The memory of resyncs had [the cause of K830](K830-blank-joiner-stalls-all-writes.md).
- **Test.** `LayerIoTest.ConcurrentMergesShareABoundedNumberOfBuffers` and `test_concurrent_deletions_keep_the_memory_bound`.
