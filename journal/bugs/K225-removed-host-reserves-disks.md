# K225: After the upgrade, a removed host still reserves every disk

Found by the operator tester, a model.

**How it showed.** A host stayed stopped after the upgrade from 0.1.0, and was removed. `disk delete` failed for every disk, and so did the rename at the end of each import.

**Cause.** The rule of [K116](K116-upgrade-drops-reservations.md) skipped only the hosts that were removed before the upgrade.

**Fix.** It skips every removed host.

Until such a host was started, fenced or removed, it also reserved the disks that were created later, so an import failed after its copy. It now reserves no disk whose header shows that it has never opened it.

A header's counters show that only while at most one host has opened the disk, and it has not been shrunk. The header now records what they show before they first change,
so later opens and shrinks reserve nothing.

**What remains.** If an earlier release has already changed the counters so, or the header is lost, only the stopped host's own registry knows whether it had a client.
The volume is then the same with and without one, and [K116](K116-upgrade-drops-reservations.md) requires the reservation in the first case. No fix is possible; the error names the remedy.
`tests/known_bugs/test_stopped_old_hosts.py` is an expected failure for that.

**Cost.** One read of the header while such a host exists. The header has one more field, which is zero in older ones and which earlier releases ignore.

**Tests.** `test_a_host_that_is_removed_after_the_upgrade_reserves_no_disk`, `test_later_opens_and_shrinks_change_no_reservation_of_a_stopped_host` and `test_a_host_that_stays_stopped_after_the_upgrade_blocks_no_import`, which fail without their fixes.
In K116's two fixtures the stopped host had never opened the disk, so they were created again with `--stop-after-use`.
