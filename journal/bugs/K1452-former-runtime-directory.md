# K1452: A former runtime directory counted as current

- **Found by** a model tester, while checking the fix of [K916](K916-stale-client-in-another-pair.md).
- **Symptom.** A host ran with a second `runtime_directory`, lost a plain client's write in a crash, and returned to the first. That client opened a restored disk of the same name in another pair, while the former pair was paused.
- **Cause.** A [version](../runtime-versions.md) belongs to a directory, not to a host. The first directory and its segment still agree.
- **Fix.** A segment also has a key of the pair's cluster id and the host's name. At its start, a host clears the registry's version in the segments that have its keys and another directory.
- **Rejected.** The first design keyed a segment by the NBD socket, and removed the others. A socket often moves together with the runtime directory, and that design then misses the case.
  It had avoided the cluster id because copies of a cluster share it, and a removal would discard a copy's crash log. Clearing only the registry's version leaves that log valid.
- **Cost.** One more scan of the segments at a start. If a copy of the cluster runs on the same machine as the same user, a host's next start can count as one with a lost registry file,
  so that its older plain clients wait for a pair that is down.
- **Not covered.** The second directory was used by release 0.3.0, by another user or in another IPC namespace, none of which reaches the first segment.
- **Test.** `test_stale_client_is_refused_for_a_new_disk_of_its_name_in_another_pair[former_directory]`.
