# K43: A small joiner and one dead host stop a shard for good

Found by the replication tester, a model.

**How it showed.** A write waited for as long as it was observed, while the monitors committed 700 views per second.

**Cause.** A joiner that lacks space hands its shard over at once. The monitors refuse that while a host has no lease, and the primary repeated the request
without a pause. A paused shard counts as an outage, so the timer that would have fenced the dead host never ran.

**Fix.** After any hand-over that did not succeed, the shard serves for `target_timeout` before the next. Only a stopping target is exempt.

**Cost.** Writes beyond the quota wait until the dead host is fenced, which takes `idle_fence_timeout`.

**Test.** `HandOver.ThatTheMonitorsRefuseIsNotRepeatedAtOnce` in `replication_test`.
