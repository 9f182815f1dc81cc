# K535: A nested command's writes follow the fence of the outer lock's host

- **Found by** the tester of K531's fix, a model.
- **Symptom.** The outer lock's host was fenced or killed while the nested lock's host was paused. The command's started writes replaced the next holder's saved write in 19 of 30 rounds.
- **Cause.** Only the outer holder's own host probes the hosts of nested locks, and a fence releases the lock without it.
- **Fix.** The host of a `fencevol` handle also locks the first byte of that process's own nesting resource. When the lock master drops the host, it probes the other holders of such resources,
  and until they have answered or are fenced it delays the requests that conflict with the dropped locks. A new master knows nothing of that wait, so before its first application grant it probes every host with a nesting lock.
  The messages are unchanged.
- **Rejected, not built.** A probe of all hosts with a nesting lock at each fence would fence unrelated silent hosts, because all processes share ancestors.
- **Cost.** One more advisory lock for each `fencevol` handle, and one round trip before the application grants after a failover of shard 0. The wait covers all application locks of the fenced host.
- **Tests.** `test_fence_waits_for_a_nested_lock_on_a_paused_host` in `tests/cluster/test_lock_supervision.py`, and three cases of `AdvisoryMasterTest`.
