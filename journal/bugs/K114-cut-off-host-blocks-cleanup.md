# K114: A cut-off host with the lowest id blocked the cleanup

Found by the core tester, a model.

**Symptom.** An interrupted delete was not finished while the lowest active host reached no target. That host held no
lock, so nothing fenced it.

**Cause.** Only that host ran the cleanup.

**Fix.** Every active host runs it, 3 s later for each active host with a lower id. A host that has finished holds an
advisory lock that names the sum of all host epochs, and the others only test that lock. Without it every host would
scan the catalog after each restart and keep its locks, so any silent host would delay `disk create`.

**Cost.** One lock request from each host for each ended epoch.

**Tests.** `UnreachableHost.AnotherHostFinishesAnInterruptedDelete` fails without the fix.
`AFinishedCleanupIsNotRepeatedByOtherHosts` covers the lock.
