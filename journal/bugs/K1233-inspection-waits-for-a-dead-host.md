# K1233: `disk info`, `check` and a snapshot's reader wait 90 s for a dead writer

- **Found by** a model that read the journal of [K56](K56-listing-fences-paused-host.md), whose cost it is.
- **Cause.** A passive request never made its holder awaited.
- **Fix.** It does after `stall_timeout`.
- **Rejected.** An ordinary wait, which is K56: `disk list` fenced a host that had paused for 2 s. Commit 1bd9fa86 also counted a holder without a session at once. A backup or a monitoring script then fenced a
  crashed host that took over 1.5 s to restart, which voided its crash log and failed its VMs. Three tests forbid that.
- **Cost.** An inspection gets a host fenced that is silent for 15 s. A lock request cannot be withdrawn, so that also holds after the command's timeout.
- **Tests.** `InspectedHost` in `disk_test`, and `test_disk_info_does_not_wait_for_a_crashed_writer`.

## K1243

A scan that delays a clean stop waits for such a lock, so the same bounds apply. The barrier after a failover of shard 0 already counted as a wait: `AdvisoryMaster::for_each_blocker` names
each host that has not answered, so a silent one is fenced after `fence_timeout`. The barrier itself is needed, because that host's nested command may still write. `TheBarrierOfANewMasterIsAWaitForTheNestedHost` shows that, and needed no fix. The stop was only read.
