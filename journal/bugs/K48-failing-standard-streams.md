# K48: Commands aborted when their terminal closed or their output was full

- **Found by** the operator tester and the reports tester, both models.
- **Symptom.** An import or export died of SIGABRT or SIGPIPE and left its incomplete disk or file. `status --json >/dev/full` aborted.
- **Cause.** `fmt::print` throws after a failed write, and an exception in a coroutine ends the process.
- **Fix.** Notes and progress ignore errors, and a transfer ignores SIGPIPE. `stdout` is a stream that records its first error instead of failing, which covers every
  `fmt::print`; the command then exits with 1. A closed standard descriptor is filled with /dev/null, so that no file or socket gets its number and the progress.
- **Cost.** None.
- **Tests.** `test_transfer_completes_although_its_progress_cannot_be_written` and `test_command_reports_a_full_standard_output` in `tests/cluster/test_transfer_faults.py`.
