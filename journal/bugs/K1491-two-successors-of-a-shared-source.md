# K1491: The destination of a failed migration got a shared disk

- **Found by** a model tester, with libvirt.
- **Symptom.** A VM with only shared disks failed to migrate to B, whose guest kept running, and then migrated to C. Both wrote, and B overwrote saved data from its outdated memory.
- **Cause.** Only a single-writer disk refused a second live successor, and `detach --migrated` handed over to every successor of its token.
- **Fix.** `attach --from` of a shared disk has the same refusal. If a host of release 0.3.0 has admitted several successors, the detach hands over to the newest, and makes the others stale.
- **Cost.** The failed destination must end, or its host be fenced, before the next migration, as for any other disk.
- **Test.** `test_source_of_a_shared_disk_has_one_successor`. For release 0.3.0, see [K1663](K1663-second-successor-on-an-old-host.md).
