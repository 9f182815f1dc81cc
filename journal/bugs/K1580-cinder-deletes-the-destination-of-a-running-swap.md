# K1580: Cinder could delete the destination of a running swap

Found by a model, which read Cinder's other deletions for [K1494](K1494-crash-during-the-pivot-reverts-a-retype.md). It was not reproduced with the services.

**Cause.** If its request for a swap fails, Cinder deletes the destination, although Nova's API may already have started the swap. The driver waited up to
600 s for the busy disk, and so deleted it when the guest stopped, possibly after the pivot.

**Fix.** The driver does not wait for a migration's destination that still has an attachment in Cinder. Nova removes that attachment before it reports a failure.

**Test.** `test_deletion_does_not_wait_for_the_guest_of_a_running_swap` in `tests/openstack/test_cinder_driver.py`.

**Cost.** Cinder drops its record of such a volume, so the operator must recover or delete the disk, whose name is in the log.
