# K495: A test cut a host off during a fail-back, and expected that nobody waits for it

Found by `test_cut_off_host_that_nobody_waits_for_is_not_fenced`, once, at a load average of 55 on 32 cores.

**Cause.** The targets did not hear each other within `target_timeout` at their start, so one was excluded and resynced. Its last shard failed back 10 ms before the cut, and that shard waited for the host.
The fence was correct: a new primary waits for each host's reclaim (I10).

**Fix.** The test waits until no fail-back is pending. Its fault, workload and assertions are unchanged.
