# K60: If only one target can connect to the other, fail-backs stall writes again and again

Found by the replication tester, a model.

**How it showed.** Writes stalled for 7 s every 23 s, and `status` said `redundant` in between.

**Cause.** The primary opens every session, so a resync proves only one direction. After the fail-back, the new primary could not reach its backup.

**Fix.** In each session the backup probes the primary on a connection of its own until it gets an answer. No hand-over starts before that, and the backup's `waiting_reason` says so.

**Cost.** One more connection for each session, and a field in the protocol between the targets.

**Test.** `HandOver.NeedsAPeerThatCanConnect` in `replication_test`.
