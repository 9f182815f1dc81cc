# K584: A closed terminal kills a transfer before its cleanup

Found by the operator tester, a model.

**How it showed.** Closing an interactive bash left the incomplete disk or file of 4 in 20 transfers.

**Cause.** bash and then the kernel each send SIGHUP, and `SA_RESETHAND` made the second one fatal. `timeout` doubles SIGTERM in the same way.

**Fix.** SIGHUP is never fatal, and SIGINT or SIGTERM only 1 s or more after the first signal. No other handler uses `SA_RESETHAND`.

**Cost and limits.** A second Ctrl-C within that second has no effect.

**Test.** `test_doubled_signal_does_not_prevent_the_cleanup` in `tests/cluster/test_transfer_faults.py`.
