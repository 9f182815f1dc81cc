# K116: After the upgrade from 0.1.0, the disk of a stopped host's VM could be deleted

Found by the operator tester, a model.

**Symptom.** All nodes stopped cleanly under 0.1.0, and all but one host started with the new release. `disk delete`
removed the disk of a client that waited for that host.

**Cause.** Release 0.1.0 writes no reserved disks, and the unwritten block counted as empty.

**Fix.** The conversion of an older view lists the stopped hosts. Each reserves every disk until it has written its
block, which it now does even without clients, or until `host fence`.

At first only a view of 0.1.0 listed them, which missed a host that stayed stopped from 0.1.0 through 3321fdc. Commit 3321fdc leaves the block
unwritten for every host that has reserved nothing, but soon after each start writes the host's client summary, which 0.1.0 lacks. A listed host with a summary therefore reserves nothing.

**Cost.** A field in monitor state 4. After an upgrade, `disk delete`, `rename` and `resize --shrink` fail until each
host that 0.1.0 stopped, or that 3321fdc stopped right after its first start, has started or is fenced.

**Tests.** `test_a_host_that_release_0_1_0_stopped_reserves_every_disk`, on two fixtures of the old programs, fails without
the fix. `test_a_host_that_commit_3321fdc_stopped_without_clients_reserves_no_disk` covers the other side.
