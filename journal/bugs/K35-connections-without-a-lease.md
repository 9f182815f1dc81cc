# K35: A long quorum loss exhausted the targets' descriptors

Found by the stress tester, a model.

**How it showed.** After some minutes without quorum a target had no descriptor left to reach the returning monitors.
The volume never served again, while `status` said that every shard did.

**Cause.** A primary without a lease pauses each connection at its first message, and a paused stream does not report
its close. Each host gives up after 1 s and connects again. Separately, `status` ignored the primary's lease.

**Fix.** Once the primary has paused one connection it stops accepting. New streams stay with `HostListener`, which
frees them when they close. `status` reports a shard whose primary has no lease as waiting. No cost.

**Tests.** `Resources.APrimaryWithoutALeaseKeepsNoAbandonedConnection` holds the outage for ten simulated minutes (2,988
streams before the fix, at most 18 after), and `MonitorAdminTest.StatusShowsNoShardAsServingWhoseTargetHasNoLease`.
