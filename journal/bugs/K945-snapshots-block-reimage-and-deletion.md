# K945: Snapshots block reimage and deletion, and a migration fails snapshots

Found by a model tester, without a fault.

**Cause.** A reimage deleted the old disk, which its snapshots forbid. A deletion removed only the driver's own snapshots, not those of a backup. `snapshot create` answers `busy` during a migration, which was not retried.

**Fix.** A reimage renames the old disk, which keeps the snapshots, and a revert to one of them clones it ([design](../openstack-outages.md)). A deletion renames the disk, which fails while it is open, and only then deletes its snapshots. `busy` is retried.

**Tests.** `test_reimage_keeps_the_snapshots`, `test_backup_snapshots_block_no_reimage_or_deletion`, `test_deletion_outlasts_a_running_backup` and `test_operation_waits_for_a_migration` in `tests/openstack/test_cinder_driver.py`.

**Cost.** The former disk keeps all its space until its last snapshot is deleted, and the next backup must be a full one. A volume's snapshots, clones and reimage now take turns.
