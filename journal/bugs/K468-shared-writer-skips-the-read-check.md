# K468: The reads of a client that wrote under the shared policy were never checked

- **Found by** the clients tester, a model.
- **Symptom.** Two VMs had written to a shared disk. After `disk set --single-writer` the newer one read a block, the older one overwrote it, and the newer one's write of that block succeeded.
- **Cause.** Any write ended the tracking of a client's reads for good, also one under the shared policy, or before a change to it and back.
- **Fix.** A writer that the header does not name is a *shared writer*, whose next takeover validates its reads. They cannot be compared by content, which its own writes change, and a shared
  grant names no client. So the host notes only that it has read, and takes the change to single-writer as the barrier. A first read after that change commits a barrier as usual.
- **Cost.** Such a client is refused after any write of another client since its barrier, also to a block that it has not read. A former single writer counts as having read.
  Two fields of the client registry have one more value each, which earlier programs read as before.
- **Tests.** `tests/cluster/test_policy_changes.py`. Its eight cases of an outdated read fail without the fix.
