# K583: All I/O waits, but no alert fires

Found by the operator tester, a model.

**How it showed.** Every host lost its links to the targets, or both stores stalled. `status` had no detail line, no alert fired, and `wait` accepted the stalled stores.

**Cause.** The reports asked only whether a primary had a lease. No metric had the hosts' reachability, and no rule used the disk stall.

**Fix.** `FencevolShardUnavailable` also uses the new `fencevol_host_shard_reachable` and the stall of a primary's disk. `status` names both conditions. `wait` and a drain wait while an in-sync target's disk has stalled for 5 s.

**Cost and limits.** One more series for each host and shard. `health` stays `redundant`, which describes the copies; a host's report changes within `target_timeout`, so it would make that field flap under load.

**Test.** `test_stall_of_both_stores_is_reported` and `test_hosts_that_reach_no_target_are_reported` in `tests/faults/test_reported_faults.py`.
