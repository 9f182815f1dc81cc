# K235: `force` of a target failed during an election

Found by a run of `.ci/run` on a loaded machine.

**How it showed.** `force target-0` exited with "monitor-1 is not the leader" just after a cold start, which failed `test_host_with_a_lost_view_serves_nothing_from_its_cache`.

**Cause.** Unlike the other changes of the view, `force` asked the leader only once.

**Fix.** It repeats the request for up to 10 s while there is no leader, or the leader says that it has proposed nothing. A request that may have been proposed is not repeated, because a second override can discard more.

**Cost.** Without a quorum, `force` fails after 10 s instead of at once.

**Test.** `MonitorAdminTest.ForcePrimaryWaitsForAnElection`, which fails without the fix.
