# K1452: A former runtime directory counts as current (open)

- **Found by** a model tester, while checking the fix of [K916](K916-stale-client-in-another-pair.md).
- **Symptom.** A host ran with a second `runtime_directory`, lost a plain client's write in a crash, and returned to the first. That client opened a restored disk of the same name in another pair, while the former pair was paused.
- **Cause.** A [version](../runtime-versions.md) belongs to a directory, not to a host. The first directory and its segment still agree.
- **No fix was built.** The segment should name the host's NBD socket and the pair, and a new segment should remove the others of that name. The cluster id and the node's name do not suffice, because copies of a cluster share them.
  A host's `data_directory` exists only for pair 0, so it cannot replace the runtime directory as the key.
- **Test.** The expected failure `test_stale_client_is_refused_after_a_return_to_a_former_runtime_directory`.
