# K941: After a crash of Cinder, a reimage installs the former image

Found by a model tester, who killed the driver's process but not its `disk import`, and reimaged the volume with another image.

**Cause.** Every attempt imported to `VOLUME.import`, and took `already_exists` for its own lost answer.

**Fix.** Each attempt has a random name. Commands also die with their service, so that no rename or rollback of a dead process can follow those of the next one.

**Tests.** `test_reimage_ignores_the_copy_of_an_earlier_attempt` and `test_command_ends_with_its_service` in `tests/openstack/test_cinder_driver.py`.

**Cost.** One `setpriv` for each command.
