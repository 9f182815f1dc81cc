# K525: A third client's read barrier hid an outdated read of a suspended shared writer

- **Found by** the tester of the fix of [K468](K468-shared-writer-skips-the-read-check.md), a model.
- **Symptom.** A VM wrote to a shared disk and read a block. While its host was stopped, the disk became single-writer, an older VM overwrote the block, and a third client read 2 MiB.
  The first VM's write of that block then succeeded.
- **Cause.** The deferred barrier became `revocation_revision`. That is the change of the policy only for a host that sees every revision: each read barrier also advances it.
- **Fix.** A change of the policy erases the writer. So a writer that the header names has written after the change, and the barrier is put before its grant.
- **Rejected.** The revision of the last change as a new field of the header: it changes the format, and misses [K526](K526-policy-round-trip-hides-an-outdated-read.md).
- **Cost.** None.
- **Test.** `test_later_revisions_do_not_hide_an_outdated_read` in `tests/cluster/test_policy_changes.py`, the two cases with `barrier`.
