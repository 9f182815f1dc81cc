# K1550: `virsh migrate` died of SIGPIPE in two tests (open)

- **Found by** a model's run of the libvirt tests, on a machine that lost most of its processor time to its hypervisor.
- **Symptom.** Two of 39 tests failed that way. Both passed one further run, which proves no fix.
- **Cause, fix and test.** None is known.
