# K640: After a failover below `min_copies`, no application lock is granted

Found by a tester (a model), on the real programs. It is a regression of the fix of [K535](K535-fence-of-an-outer-lock.md), which is kept because that bug lost data.

**How it showed.** With `min_copies = 2`, host-0 had one unnested `fencevol lock`, and a killed client with writes in flight. After target-0 had failed, a free lock of another disk was not granted to host-1 within 40 s.

**Cause.** By reading: a new lock master probes every host with a nesting lock before its first application grant. Each `fencevol lock` has such locks, for itself and its ancestors. The answer waits for the writes of ended clients, which cannot commit.

**Fix.** The master refuses a descendant's lock on a nesting resource unless the ancestor's own lock is there, and a new master probes only the holders of
descendants' locks. The host of an unnested command holds none. The old master thus decides what the new one cannot: whether an ancestor was a `fencevol lock`.
An outer command takes its own lock before it starts its child, and no master grants before all hosts have reclaimed, so that lock is missing only after its release or fence.

**Rejected.** Skipping only the command's own nesting lock leaves the locks for its ancestors. A try-lock by the host to find the ancestor's lock costs a round trip, and can delay that lock.

**Unchanged.** A new master still waits for the host of a command that is really nested, as K535 requires. No Spin model covers nested locks.

**Tests.** `AnUnnestedLockCommandDelaysNoGrantOfANewMaster` and `GrantsTheLockOfADescendantOnlyBesideThatOfItsAncestor` of `AdvisoryMasterTest`.
