# K1620: The deletion of a template fences the paused host of its last clone

- **Found by** a model tester of the fix of K1005, which caused it.
- **Symptom.** The host of an idle clone was paused for 6 s while its template was deleted. It was fenced, and the clone's next write failed, in 3 of 3 runs. With a second clone, or release 0.3.0, it was not.
- **Cause.** `LayerCollector::merge_into_clone` pins the clone's map with the normal priority, so a merge that no command needs counts as a waiter.
- **Rule.** Background work never counts as a waiter for a lock that an open disk keeps cached (I24).
- **Fix.** A merge into a clone, a resumed merge and that of a cleanup request their locks as optional: the map blocks, those of the trim masks' steps, and each extent
  before its data is copied or freed. A refusal defers the merge, which its host repeats each second.
- **Rejected.** Optional map pins alone: a host can have given up its map lock and still hold those of the data. Passive pins: `disk delete` would wait for `stall_timeout`, and then cause the fence.
- **Cost.** One more round trip for each batch of such a merge. Beside a silent host, the deletion takes 1 s longer, and the log gets a warning each second.
- **Tests.** `test_deletion_of_a_template_does_not_fence_a_paused_host`, `test_merge_does_not_fence_a_paused_host_that_holds_only_data_locks`.

## Audit of the other background tasks, by reading

| Task | Its requests |
|---|---|
| Prefetches, `DiskLockReleaser`, the name filter's scan | Passive |
| A refill of reservations | Passive, except the last search, for which a write can be waiting |
| The measurement of the free space | No lock |
| The truncation of an unneeded layer | Normal. No open disk has written that layer, and a close releases its locks |
| The return of a fenced host's reservations, an interrupted shrink, the settlement of a move | Normal. They finish a command or a recovery |
| Any of them, for catalog pages and bitmaps | Normal. A host keeps those locks for 20 ms, except a shared lock on a full bitmap |

A host that pauses within those 20 ms, or directly after it has taken a lock back from the running batch, is still waited for.
