# K116: After the upgrade from 0.1.0, the disk of a stopped host's VM could be deleted

Found by the operator tester, a model.

**Symptom.** All nodes stopped cleanly under 0.1.0, and all but one host started with the new release. `disk delete`
removed the disk of a client that waited for that host.

**Cause.** Release 0.1.0 writes no reserved disks, and the unwritten block counted as empty.

**Fix.** The conversion of a 0.1.0 view lists the stopped hosts. Each reserves every disk until it has written its
block, which it now does even without clients, or until `host fence`. Counting every unwritten block would also have
covered a host that has stayed stopped from 0.1.0 through 3321fdc, but 3321fdc leaves the block unwritten for every host
that has reserved nothing.

**Cost.** A field in monitor state 4. After that upgrade, `disk delete`, `rename` and `resize --shrink` fail until each
host has started or is fenced.

**Tests.** `test_a_host_that_release_0_1_0_stopped_reserves_every_disk`, on a fixture that 0.1.0 wrote, fails without
the fix.
