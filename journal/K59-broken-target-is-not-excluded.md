# K59: A stopped or very slow target is never excluded

Found by the testers of an earlier release, all models. It has three parts, of which one is fixed.

| Part | Cause | State |
|---|---|---|
| A stopped target is not excluded while its peer pauses for 0.4 s in each second | Each pause restarted the timeout | Fixed: `PeerTimeouts` subtracts the pauses instead, and waits half a timeout after one for queued input |
| A very slow target stalls everybody, and nothing names it | It makes progress, so no timeout applies | It is now named: after a commit has taken three times `target_timeout`, the primary's `waiting_reason` says which target it waits for. It is not excluded |
| Large packets do not reach a target from the hosts | Each reconnect succeeds with small packets, and only the hosts that write to a shard notice | Open |

A slow target looks like an overloaded one, and the `Overload` tests require that a backlog excludes nobody: that would leave one copy just when the most is written, and
the resync would add to the load. The operator can drain the target that `status` names.

**Cost.** None in speed or format.

**Tests.** `SlowPeer.*` in `replication_test`.
