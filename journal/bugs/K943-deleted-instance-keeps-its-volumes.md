# K943: An instance that is deleted during its host's restart keeps its volumes for ever

Found by a model tester with Debian's Nova. Cinder showed the volumes as `available`, and could neither attach nor delete them.

**Cause.** The hook and Nova's driver each tried the detach once. Cinder's driver also gave up at the first `busy`, which leaked a `delete_on_termination` volume.

**Fix.** The hook retries in the background for a domain that has ended, and Nova's driver for a disk that a running domain no longer uses. Cinder's deletion waits for a busy disk.

**Tests.** `test_deletion_of_an_instance_survives_an_outage_of_the_host` and `test_unplug_survives_an_outage_of_the_host` in `tests/openstack/test_services.py`.

**Cost.** The deletion of a disk that stays open is refused only after `fencevol_retry_timeout`. After a longer outage, a `delete_on_termination` volume remains as `available`, and can be deleted.
