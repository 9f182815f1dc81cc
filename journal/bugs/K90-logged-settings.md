# K90: Old monitor disks undo an operator's change

Found by the overrides and power testers, both models.

**How it showed.** `min_copies`, `volume_size` and holds reverted without a wait. After a rollback, the grown part
of the volume showed a deleted disk's data.

**Cause.** Only the monitors recorded them.

**Fix.** The view has a `settings_revision`, and the metadata shard's primary appends an `OperatorSettings` record
whenever it differs from its log's. The command returns when the view notes that record as committed. A cold start
takes a higher revision in a log as a lost view, and `force` adopts the newest record. A `host fence` of a host
without an epoch raises the revision too; the record does not name that host, so `force` revokes the clients of all
such hosts. In the log, the size is always as new as the metadata that uses it.

Drains are not recorded. An override of an old view ends every drain, because a lost `undrain` would otherwise leave one copy again
(`test_override_does_not_repeat_a_drain_that_has_ended`). For addresses, see K141. A record with 4,000 held hosts, about 260 KiB, survived a power cut and a full resync.

**What remains.** A change that only the lost
monitors and an absent target had cannot be restored; `force` gives it up with that target's writes.

**Cost.** Such a command takes one more commit and one more view, and times out while the metadata shard does not
serve, although it has taken effect. Store format 3 and monitor state 4 have the new fields.

**Test.** `test_old_monitors_do_not_undo_a_command` and
`MonitorAdminTest.HoldSucceedsOnlyOnceTheMetadataShardHasRecordedIt`; `RETURN_BEFORE_RECORD` and
`IGNORE_LOGGED_SETTING` in `floor.pml`.
