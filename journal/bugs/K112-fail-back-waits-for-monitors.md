# K112: A fail-back pauses a shard for as long as the monitors cannot commit

Found by the core tester, a model.

**How it showed.** With stalled disks on two monitors, a redundant shard answered no write once its fail-back had begun.

**Cause.** A requested hand-over timed out only if the link to the peer was lost too.

**Fix.** It ends after `target_timeout` in every case. Resuming was already safe.

**Cost.** If the monitors grant the request later, the old primary may have a record that the new one lacks, and is then resynced.

**Test.** `HandOver.EndsWhileTheMonitorsCannotCommit` in `replication_test`.
