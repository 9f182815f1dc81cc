# K575: The fault tests' checker rejected a correct refusal

Found by `test_long_run[episodes-4]`, in one CI run.

**How it showed.** `temporary-client-18-1#regrown: open by client-18.0 on host-0 (refused) failed without a cause`, 70 ms after the fence of a killed host-3.

**Cause.** The load's clients run under a name of QEMU's. Since K30 a host refuses such a process a disk that it has from another host on its machine, as docs/nbd.md says.
The client of the temporary disks draws a host for each use of a disk. If the first host is killed while the disk is open, the second one refuses, but the checker knew only causes on the refusing host.
A migrating client has the same window between its flush and its close.

The run's host logs were not kept. With the first host killed during that use, 5 of 6 runs ended with the same violation, and the hosts logged that refusal. With the faults of the failed run and nine such clients, 4 of 48 runs showed it.

**Fix.** The test was wrong. The history records the kills of hosts. The checker accepts the refusal of a session's first open if the same process used the disk last through another host,
which was killed, fenced or stopped between the last success there and this open. Any other error, and any success after the refusal, is still a violation. Limits, timing, load and seed are unchanged.

**Cost.** None.

**Test.** `test_host_may_refuse_a_process_that_has_the_disk_from_another_host` fails without the fix, and checks each of those conditions.

**Review (model-labelled): kept.** The refusal is K30's intended behavior, so the old check was wrong. The excuse needs the same process, the same disk and a fault of its previous host, and P7 applies after it.
It is slightly wider than the rule: the history has no time of a close, so a fault between a completed close and the next open excuses a refusal too.

The exemption [is gone](../strict-checkers.md): the load's clients no longer have a name of QEMU's.
