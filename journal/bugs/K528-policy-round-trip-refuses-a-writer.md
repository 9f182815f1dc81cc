# K528: Two changes of the policy during a clean stop make a healthy writer stale

- **Found by** the tester of K526's fix, a model. The fix of K468 had introduced it.
- **Symptom.** A writer that had read nothing got `EIO`. While its host was stopped, the disk had become shared, been written, and become single-writer again.
- **Cause.** A barrier moved past the grants of the shared policy only if the host saw that policy. And the header recorded when a writer was erased, not when it could last start to write.
- **Fix.** A change of the policy records the erased writer's last grant. If that is not after the barrier, and the header names no writer, only the shared policy has let others write, so the barrier moves to the current revision.
- **Cost.** None. The header's layout is the same. A value that an earlier program has stored is higher, which can only refuse a takeover.
- **Tests.** `test_writer_without_reads_continues_after_two_changes_of_the_policy`, and the last two cases of `test_writes_under_the_shared_policy_refuse_no_takeover`, fail without the fix.
