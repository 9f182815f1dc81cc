# K630: A target with a deleted store exited although its peer's store was unreadable

**Found by** a tester (a model). Every read of target-0's disk failed, and `status` said so. target-1's store was then
deleted. Within 2 s target-1 exited by itself, which destroyed the only readable copy.

**Cause.** Only `check_may_drain()` tested `StoreReport::is_readable`.

**Fix.** The monitors do not grant the exclusion of a leaving target whose lost store is intact and readable while the
requester reports an unreadable store. The target stays in sync, so it does not exit. The request is granted once the
disk reads again. No format or message changes.

**Cost.** The shards are still handed to the unreadable target, and its request stays pending.

**Still open.** The target does not refuse SIGTERM in that state. `StoreWatcher::check_may_stop()` sees only the view,
which does not record readability. That needs a new field of the view, and was not tried for lack of time. Recording
the unreadable store as lost was rejected without a trial: a transient report would drain the only persistent store.

**Tests.** `test_deleted_store_is_kept_while_the_peer_is_unreadable` fails without the fix.
`test_deleted_store_survives_sigterm_while_the_peer_is_unreadable` is an expected failure.

## Closed in 0.3.0

The view records readability, and a target with a deleted store refuses SIGTERM while it is in sync; see [store-last-copy](../store-last-copy.md).
`test_deleted_store_survives_sigterm_while_the_peer_is_unreadable` replaces the expected failure.
