# K334: A member with a lost view ignored the monitors' new addresses

Found by a model, by reading.

**How it showed.** In a unit test, all monitors had moved, and were then restored from an earlier backup at further addresses. A host that had kept running never connected again.

**Cause.** A member follows an announcement only if its `address_version` is at least that in the member's view. Versions repeat after a restore.

**Fix.** While no majority of the monitors answers it, a member also tries an announced address with a lower version. Monitors keep the comparison, which keeps former machines out.

**What remained.** Monitors announce nothing from addresses that their view has never changed, and nothing to a host that their view lacks. A member that knows none of their addresses must then be restarted with the current file.

**Cost.** Such a member can connect to a former machine of a monitor, until its next view.

**Test.** `ColdStartTest.HostWithALostViewFindsMonitorsAtNewAddresses` fails without the fix.

**The rest.** Every monitor that has recovered now announces itself, also to the nodes that only its file has; see [adding-monitors](../adding-monitors.md).
`test_host_finds_monitors_that_are_restored_at_their_first_addresses` was the expected failure. Its host is now paused during the cold start, because it otherwise finds the monitors in time to expose their disks as old.
