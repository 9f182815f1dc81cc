# K491: `scrub` skipped a backup's most recently saved blocks

Found by `test_repair_is_noticed_after_a_restart`, which failed once on a busy machine.

**How it showed.** A block was saved, and damaged on the backup. `scrub` succeeded and repaired nothing.

**Cause.** A pass reads the index of committed blocks. On an idle shard the backup hears of a commit with the next keepalive, up to one `heartbeat_interval` after the client.

**Fix.** A requested pass first waits until the records that the replica has are committed. It goes on after `target_timeout`, so that a shard without a primary can still be scrubbed. Its uncommitted records are then left out, as before.

**Cost.** `scrub` starts about one `heartbeat_interval` later on a shard that is being written.

**Test.** `StoreScrub.BackupVerifiesABlockWhoseCommitItHasNotHeardOfYet` fails without the fix.
