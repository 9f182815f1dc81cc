# K140: A member with an abandoned view stops a cold start, and `force` has no effect

Found by the membership tester, a model.

**How it showed.** A host was paused while the monitors were restored from a backup. It returned during a later reboot
of the monitors, which then waited with "the monitors' disks are old". `force` of each succeeded and changed nothing.

**Cause.** A recovering monitor compared its view with the members' by version alone, although versions repeat after a
cold start. A forced monitor adopted the abandoned view, and the rule of K26 then returned it to the recovery.

**Fix.** The wait, the members' offers and the override compare `ViewId`, as every other ordering of views does.

**Cost.** The monitors now also wait for a member whose view has a later cold start and a lower version. With correct
clocks their disks are then old. If the clock was set back between two restores, that member's view can be the abandoned
one, and the wait is needless.

**Test.** `ColdStartTest.HostWithAnAbandonedViewDoesNotBlockALaterColdStart` and `ForcedMonitorDoesNotAdoptAnAbandonedView`.
