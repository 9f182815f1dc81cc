# K640: After a failover below `min_copies`, no application lock is granted

Found by a tester (a model), on the real programs. It is a regression of the fix of [K535](K535-fence-of-an-outer-lock.md), which is kept because that bug lost data.

**How it showed.** With `min_copies = 2`, host-0 had one unnested `fencevol lock`, and a killed client with writes in flight. After target-0 had failed, a free lock of another disk was not granted to host-1 within 40 s.

**Cause.** By reading: a new lock master probes every host with a nesting lock before its first application grant. Each `fencevol lock` has such locks, for itself and its ancestors. The answer waits for the writes of ended clients, which cannot commit.

**Open.** No fix was tried. Skipping the command's own nesting lock would not help, because the master cannot tell whether an ancestor held an application lock on a fenced host.

**Test.** `AdvisoryMasterTest.AnUnnestedLockCommandDelaysNoGrantOfANewMaster` is an expected failure.
