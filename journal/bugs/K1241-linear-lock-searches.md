# K1241: Chosen ranges made each search of the lock master linear

- **Found by** reading, as the remainder of [K39](K39-quadratic-application-locks.md), by a model.
- **Symptom.** A search visited every lock that begins shortly before its range, and every later waiter in it. Each release examined all waiters of its range in one turn, so a convoy was quadratic.
- **Cause.** The index ordered the locks only by their first byte, within groups of similar length.
- **Fix.** Locks are grouped by the smallest aligned block that contains them. A range then overlaps at most two intervals of each group, and the tree's nodes have the lowest number below them, so a search is logarithmic.
  A release examines only the first waiter if that is exclusive and covers its range. Otherwise it examines 1,024 waiters of a resource in each turn.
- **Cost.** Two tree nodes for each lock instead of one entry of a B-tree, which is about 130 bytes more.
- **What remains.** The list of a release's waiters is still made and sorted in one turn.
- **Tests.** `ConflictIndexTest.SkipsLocksThatEndJustBeforeTheRangeOrAreLater`, `AdvisoryMasterTest.AReleaseExaminesOnlyTheFirstWaiterOfAConvoy` and `ServesManyWaitersInSeveralIterations`.
