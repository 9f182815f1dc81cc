# K119: A lease_timeout that was once longer delays fences for good

Found by the operator tester, a model.

**How it showed.** After one run with `lease_timeout = "10min"`, a killed host stayed `fencing` after every later start of the monitors.

**Cause.** `View::max_lease_timeout` only rises, and a restarted monitor assumes that it granted that bound to everyone.

**Fix.** No grant exceeds the `lease_timeout` in the host's heartbeat, which is constant for a process. The view records it when the process
starts an epoch, and a restarted monitor assumes the lesser of that and the bound for each host. `force` during a cold start forgets the values,
because lost views may have named other processes.

Lowering the bound in two steps was the other option. It needs a report from every monitor, and would still wait once for the former value although every
host has restarted. The chosen rule leaves `leases.pml` as it is: an assumed grant still outlasts every real one.

**Cost.** 8 bytes for each host in monitor state 4. The former value still applies to a host process that was started with it or before the upgrade,
and to the fences of an override during a cold start.

**Test.** `test_former_lease_timeout_delays_no_fence`, which fails without the fix, and `LeaseGrantorTest.AssumesTheLongestGrantThatEachHostCanHaveAskedFor`.
