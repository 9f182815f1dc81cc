# K631: A target with a deleted store exits before its peer notices that its own store was zeroed

**Found by** a tester (a model). target-1's store was deleted, and target-0's zeroed 0.7 s later. In 2 of 3 runs target-1
exited with the only intact store.

**Cause.** `watch_superblocks()` needs up to 1.1 s, and the exclusion of the leaving target does not wait for a new read
of the peer's superblocks. By reading, the same holds for a disk that becomes unreadable.

**Open.** No fix was tried, for lack of time. A new read before the last exclusion would narrow the window. A fault just
after the exit would still lose the data.

**Test.** `test_deleted_store_is_kept_if_the_peer_is_zeroed_during_the_hand_over` is an expected failure.

## Closed in 0.3.0

A second hard link keeps the store after the exit, until its replacement is in sync; see [store-last-copy](../store-last-copy.md).
`test_deleted_store_is_kept_if_the_peer_is_zeroed_after_the_hand_over` replaces the expected failure.
