# K944: A deleted volume's data remains in a temporary disk

Found by a model tester, with an outage of all hosts or a crash of Cinder during the copy of an image.

**Cause.** `incomplete-import-ID` named no volume, and the deletion of a volume did not look for `VOLUME.import`.

**Fix.** An import's temporary name ends with its final name. The driver finds all disks of a volume by their names, and deletes the temporary ones around each replacement, and with the volume.

**Tests.** `test_deletion_finds_the_disks_of_killed_imports` and `test_operation_survives_an_outage_after_each_change` in `tests/openstack/test_cinder_driver.py`.

**Cost.** A deletion and a reimage list the disks, and so wait while any pair is down. An `incomplete-import-ID` that release 0.3.0 has left must be deleted by hand.
