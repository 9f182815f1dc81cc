# K902: A read returned zeros while a snapshot was created and deleted

- **Found by** a model tester.
- **Symptom.** A read or block status that waited for a map block returned zeros or a hole for saved data.
- **Cause.** It kept the chain of its start. The deletion moved the old head's extents into the new head, which that chain lacked.
- **Fix.** `OpenChain::run_query` repeats a read, a block status or a verification whose chain has been replaced; see [the design](../request-dependencies.md).
- **Cost.** The reads that are in flight at a snapshot's creation run twice, the second time mostly from the cache.
- **Test.** `ReplacedChain` in `tests/unit/disk/request_dependency_test.cpp`.
