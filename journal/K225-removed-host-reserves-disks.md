# K225: After the upgrade, a removed host still reserves every disk

Found by the operator tester, a model. Partly fixed.

**How it showed.** A host stayed stopped after the upgrade from 0.1.0, and was removed. `disk delete` failed for every disk, and so did the rename at the end of each import.

**Cause.** The rule of [K116](K116-upgrade-drops-reservations.md) skipped only the hosts that were removed before the upgrade.

**Fix.** It skips every removed host.

**What remains.** Until such a host is started, fenced or removed, it also reserves the disks that are created later, so an import fails after its copy.
The error names the remedy. No fix was built; it needs a record of which disks existed at the upgrade.

**Cost.** None.

**Test.** `test_a_host_that_is_removed_after_the_upgrade_reserves_no_disk`, which fails without the fix, and the expected failure
`test_host_that_stays_stopped_after_the_upgrade_blocks_no_import`.
