# K1672: The benchmark ended if its first `status` timed out

Found by a run of `test_cluster_serves_from_a_raw_block_device` at a load of 43 on 8 cores.

**Cause.** All nodes of that test share one emulated core. Directly after `cluster up`, the monitor missed the 2 s of `fencevol status`, which the benchmark calls once for the cluster's id.

**Fix.** The benchmark repeats that call up to ten times if no monitor answers in time. The later calls, which check the cluster, are not repeated.
A timeout of `status` that grows with `heartbeat_interval` was rejected, because it would delay `host fence` while the leader is silent.

**Test.** `test_fleet_starts_although_its_first_status_times_out` pauses the monitors for 3 s. Without the fix it failed in one of two runs; it passes if the benchmark takes over a second to start.
