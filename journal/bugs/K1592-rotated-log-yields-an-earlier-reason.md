# K1592: A rotated domain log yields the reason of an earlier run

- **Found by** a model tester, by reading the fix of [K1492](K1492-log-lacks-the-end-of-a-run.md), and then with libvirt 9.0. The script renamed and deleted the logs itself.
- **Symptom.** `DOMAIN.log.0` ended with an earlier run's end, and `DOMAIN.log` was deleted during a later run. `virsh migrate` succeeded, and the destination was stale, in 2 of 2 runs.
  Without `DOMAIN.log.0` it passed. If that earlier reason is `migrated`, any end hands the disk to the destination of a failed migration, whose memory is outdated; only the test shows that case.
- **Cause.** `read_end_reason` ignored only the event that was the last one at `prepare`, and accepted an older one.
- **Fix.** The event must be later than the recorded one, by its date and time.
- **Cost.** If the clock has been set back, the hook waits for libvirt's event, as without a log.
- **Test.** `test_release_ignores_the_rotated_log_if_the_current_one_is_deleted`, the former expected failure.
