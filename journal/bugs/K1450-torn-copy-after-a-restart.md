# K1450: A token's copy of a shared disk is torn after a clean restart

- **Found by** a model tester, while checking the fix of [K1226](K1226-torn-copy-of-a-shared-disk.md).
- **Symptom.** `qemu-img convert` with `reconnect-delay` read a shared disk through a token. Its host restarted cleanly, and another host wrote two blocks. The copy succeeded with only the later write.
- **Cause.** The registry has the read barrier of a plain client, but not that of an attachment. The reconnect looked like a new copy, and got a new barrier.
- **Fix.** The token of a shared disk refuses a copy whose process is older than the host's process. The attachment stays usable.
- **Rejected.** Saving the barrier needs a new registry format. Counting the writes since the attach would spare the copy of a disk that nobody writes; that was written, but never built or run.
- **Cost.** A copy from or to such a token fails at a restart of its host, even with `reconnect-delay` and without another writer. Plain names and single-writer disks are unchanged.
- **Test.** `test_copy_through_a_token_is_not_torn_by_a_restart`.
