# K540: A damaged store was formatted after its peer had died

Found by a store tester, a model. It was a regression of the fix for [K451](K451-misread-store-is-formatted.md).

**How it showed.** A target started with a damaged log, and its peer lost power for good 2 s later. The target formatted its store 3 s after that, so `force` kept 0 of 512 saved blocks.

**Cause.** One hello from a primary marked a shard as served for good. The format used to follow that hello at once, and the fix for K451 delayed it by 5 s or more.
The cut of a log with an unproven end relied on the same mark, after the same delay.

**Fix.** Before either, `StoreOpener::confirm_serving_peers` waits for a new hello for each shard. A primary sends one at each tick. A shard without one no longer counts as served until the next.

**Cost.** Up to one tick more before a format or such a cut. After the peer's death, one attempt takes 1 s and two heartbeat intervals longer.
A peer that fails after that hello, during the format or the resync, still leaves no copy to force.

**Test.** `StoreFault.DamagedStoreIsFormattedOnlyWhileThePeerServes` in `replication_test` fails without the fix. The cut of a log has no test of its own for a dead peer.
