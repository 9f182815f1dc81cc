# K1494: A crash of libvirtd or nova-compute during a retype's pivot reverts the volume

Found by a model tester, which prolonged the pivot with a rate limit. The guest had verified write 55, and found 31 after a stop and a hard reboot.
With libvirtd, Cinder also deleted the new disk.

**Causes.** The driver decided whether the disk had pivoted by one query of libvirt, which fails while libvirtd is down. And the refusal of
[K1181](K1181-crash-of-nova-reverts-a-retype.md) compared Nova's records with the domain, which is transient during a copy and vanishes at its stop.
That check also missed a rebuild, a rescue, an evacuation (K1182), and the shelving of an instance that boots from a volume.

**Fix.** The old volume is [marked in Nova's database](../openstack-outages.md#a-swap-whose-pivot-is-unconfirmed) before the pivot. No XML is built from a marked
volume, and Cinder gets no report of a failure for it. After an error, the driver waits for libvirt and for the end of the job.

**Tests.** The three `test_*_during_the_pivot*` of `tests/openstack/test_services.py` kill libvirtd, nova-compute and QEMU. The last two also run the guide's repair.
All three failed with the old driver; the second already at its stop, which Nova fails for a transient domain, and which the driver now accepts.
The guide's former repair had never been run, and failed: `nova-manage` refuses a volume with Cinder's leftover attachments. The guide now deletes them.

`test_crash_of_nova_after_the_pivot_reverts_nothing` had a race: it shelved while Nova still rolled the refused resize back, which resets the task state a
second time. It now waits for the end of each action, and requires the refusal's message for each.

**Cost.** A write to Nova's database for each swap, and a read in place of a query of libvirt for each guarded action. If QEMU dies during the pivot,
the instance needs an operator, also if the old disk is still current.
