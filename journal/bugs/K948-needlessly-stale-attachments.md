# K948: A torn registry, a reset, a failover or `EINTR` makes all attachments of a crashed host stale

Found by model testers, and as a failure of `test_upgrade_under_load_with_a_kill_at_each_step` on a busy machine (K1021). No data was wrong.

| Cause | Fix | Test |
|---|---|---|
| A save overwrote the only copy of the registry or the tokens | It first writes `NAME.redo`, which is valid only until the overwrite ends. The files' format is unchanged | `ClientRegistryTest.CrashAtAnyByteOfASaveLosesNoClient` |
| The drain took any close for a refusal | It reconnects. It ends at the host's fence, or after 5 s and `target_timeout` without a commit | `test_drain_reconnects_after_a_reset` |
| A new primary knew none of the log's locks | The drain reclaims the locks of its writes, and sends no `ReclaimDone`, so nothing is granted before the fence | `test_drain_follows_a_failover`, `models/crash_drain.pml` |
| tmpfs of Linux 6.1 fails `fallocate` with `EINTR` | `allocate_file_space` repeats it | `InterruptedAllocationTest.VolatileRegionIsMappedAfterEintr` |

Reclaiming at every primary was the first idea, and is unsafe: a reclaim replaces the host's rights in a region, so a primary that has its full reclaim would
hand on metadata locks before the journal's replay. The log therefore records a shard's epoch just before the reclaim, instead of at each view, and the drain
reclaims only in a later epoch. A crash between that record and the reclaim's arrival still makes the attachments stale.

The first fix had no timeout, since a host cannot join without a primary anyway. That deadlocked 2 of 200 seeds: a rebooted target waits for the fence that only
the join requests. `test_drain_does_not_wait_for_a_shard_that_waits_for_its_host` shows it.

An atomic rename would have needed new space at each save, so a clean stop could have failed on a full file system.

**Cost.** Each save copies the file twice, and both files take space.
