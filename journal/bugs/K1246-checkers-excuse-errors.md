# K1246: The checkers excuse errors without their cause

- **Found by** a model that read the checkers.
- **Symptom.** A hang of 30 s followed by `EIO`, or a needlessly stale attachment, passed the fault tests. The simulator accepted any error of its VM.
- **Cause.** The exemptions tested only a duration, or the start of any fence.
- **Fix.** [Each error needs its exact cause](../strict-checkers.md).
- **Tests.** `test_first_write_times_out_only_while_another_writer_is_connected`, `test_fence_exempts_only_an_attachment_with_an_unsaved_write`,
  `test_checker_rejects_a_stale_attachment_after_a_crash`, `FailedAttachment.*`, `RefusedReconnect.*`, and the mutation `stale-attachment-after-a-drain`.
- **Cost.** None.
