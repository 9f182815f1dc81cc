# K119: A lease_timeout that was once longer delays fences for good

Found by the operator tester, a model. Open; no fix was built.

**How it showed.** After one run with `lease_timeout = "10min"`, a killed host stayed `fencing` after every later start of the monitors.

**Cause.** `View::max_lease_timeout` only rises, and a restarted monitor assumes that it granted that bound to everyone.

**The fix to try.** Commit a lower limit for new grants, and lower the bound once every grant under the old one has expired. That changes the
rule on which P3 rests, so `leases.pml` must show it first.

**Test.** The expected failure `test_former_lease_timeout_delays_no_fence`.
