# K1610: The Debian test of a poweroff timed out once (open)

- **Found by** a model's run of `make debian-test` under load.
- **Symptom.** `test_shutdown_detaches_a_domain_that_libvirt_has_not_released`, the test of [K1163](K1163-poweroff-leaves-vms-attached.md), timed out. It passed one further run, which proves no fix.
- **Cause, fix and test.** None is known.
