# K1181: A crash of nova-compute at the end of a retype reverts the volume at the next reboot

Found by a model, which read Nova's `_swap_volume` for the other causes of K940.

**Cause.** Nova records the new volume only after the pivot and three calls to Cinder, and does not resume a swap after its restart. That is its behavior with every driver.

**Fix.** Before a hard reboot, a start, a resize or a shelving discards the domain's XML, the driver compares its disks with Nova's records, and refuses if they differ.
Completing the swap instead would need the request's credentials, which the crash has lost.

[K1494](K1494-crash-during-the-pivot-reverts-a-retype.md) has since replaced this comparison by a mark, which also covers K1182.

**Not fixed then (K1182, only read).** An evacuation cannot see the dead node's XML, and starts from the old volume. A mark in Nova's database before the pivot
would cover that, but the driver is not told when Nova has recorded the swap, so the mark would also refuse healthy instances.

**Test.** `test_crash_of_nova_after_the_pivot_reverts_nothing` in `tests/openstack/test_services.py`. The guide's repair with `nova-manage` was not run.

**Cost.** One query of libvirt for each of those actions. The instance needs an operator before its next start.
