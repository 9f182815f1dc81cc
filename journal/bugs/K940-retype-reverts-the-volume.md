# K940: A restart of the host at the end of a retype reverts the volume at the next reboot

Found by a model tester with Debian's Nova. The guest had verified write 69, and found 34 after a hard reboot.

**Cause.** Nova detaches the old disk after the pivot, and takes any exception for a failed swap. It then keeps the old volume in its records, while the guest runs on the new one.

**Fix.** Nothing fails after the pivot. The driver reads from the live XML whether the pivot has happened, and retries the detach in the background ([design](../openstack-outages.md)).

**Test.** `test_retype_survives_an_outage_of_the_host_after_the_pivot` in `tests/openstack/test_services.py`.

**Cost.** Cinder can show a volume as `available` while its disk is still attached on a node whose host is down.
