# K616: A write under the shared policy outdated a read under single-writer unnoticed



- **Found by** a tester, a model. The fix of [K528](K528-policy-round-trip-refuses-a-writer.md) had introduced it; without the stop it is older.
- **Symptom.** An earlier writer read a single-writer disk. While its host was stopped, the disk became shared, the block was overwritten, and the disk became single-writer again. Its write replaced that saved data.
- **Cause.** Every barrier of such a client moved past the grants of the shared policy, whether or not it had read under single-writer.
- **Fix.** Such a read pins the barrier, until the client's own next write. Undoing the fix of K528 was rejected: a writer without such a read would fail again.
- **Cost.** That client gets `EIO` at its takeover even if the other write was elsewhere. The flag uses a byte of the client registry that was always zero. Two cases that K528's fix had added to `test_writes_under_the_shared_policy_refuse_no_takeover` asserted this loss, and now assert the refusal.
- **What remains.** Reads that a client makes as the disk's writer are covered only from the last change to single-writer. Before the fix of K528, a stop during a second pair of changes refused such a client, whether or not it had read.
  Pinning those reads too was not built: an idle VM whose last request was a read would fail after any other client's write under the shared policy.
- **Test.** The last three cases of `test_later_revisions_do_not_hide_an_outdated_read`. `tests/known_bugs/test_reads_of_the_writer.py` is the expected failure.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** The policy of an open disk cannot change (`tests/cluster/test_policy_changes.py`).
