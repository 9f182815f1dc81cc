# K1462: The crash drain gave up before the failover of an overloaded target

- **Found by** a model tester of the [rule for overloaded nodes](../overload-and-liveness.md), which caused it.
- **Symptom.** A target was paused five times for 580 ms and then for good, and a host with unflushed writes was killed and restarted. The exclusion took 8 s. The host dropped its crash log after 5.7 s, and its attachment became stale.
  Release 0.3.0 resumed it.
- **Cause.** `ShardDrain` allowed `target_timeout` for a failover, which can now take `stall_timeout`.
- **Fix.** Its timeout does not run while a failover may be pending: both targets are in sync, the shard has the log's epoch, and the primary has not refused the connection. That lasts for at most `stall_timeout` or 15 s.
- **Cost.** If both targets are silent, the drain fails after up to 20.7 s instead of 5.7 s. The restarted host then served its other pair after 10.3 s instead of 5.9 s.
- **Test.** `test_crash_drain.py::test_drain_waits_for_a_late_failover`.
