# K1492: A migration left a stale VM if the domain's log lacked its end

- **Found by** a model tester, with libvirt 9.0.
- **Symptom.** The source's log was full, deleted, or rotated within its last line. `virsh migrate` succeeded, and the destination was stale.
- **Cause.** Before 10.5 the hook reads the reason of a run's end from that log, and took a missing reason for an ordinary end. A log that had been full for a whole run even yielded the previous run's reason.
- **Fix.** The hook reads the rotated and the current log as one text, and ignores the event that was the last one at `prepare`. Without a reason it waits up to 10 s in the background for libvirt's
  `Stopped` event, which `resume-guests` already receives. A missed event only leads to the ordinary detach.
- **Rejected.** `virsh domstate --reason`, which fails for a transient or undefined domain. Leaving the token attached, which would block the next start elsewhere after each ordinary shutdown.
- **Cost.** Each start reads the log once. With an unusable log, the detach follows the domain's end instead of preceding it.
- **Tests.** `test_migration_survives_the_loss_of_the_sources_log`, `test_release_ignores_a_reason_from_before_its_run`.
