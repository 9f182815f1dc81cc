# K916: A stale client continues on a disk in another pair

Found by a model tester. A host lost its runtime directory and a client's write. That client then overwrote a restored disk of the same name in another pair, or continued on its moved disk after a repair of the header.

**Cause.** Only the summary in the former pair lists the client, and an open waited only for the pairs in the disk's header.

**Fix.** The first open by a process that is older than the host's process also waits for each pair that may have known the host, and whose registry file is missing, or lacks the
[version in the kernel](../runtime-versions.md). The first fix covered only a missing file.

**Tests.** `test_stale_client_is_refused_for_a_new_disk_of_its_name_in_another_pair`.

**Cost.** After the loss of a runtime directory, such an open waits while one of those pairs is down. Tokens and newer processes do not. The same holds at the first start after the upgrade from 0.3.0.
