# K1341: A lock test expects a shared attachment to survive a fence

- **Found by** CI. `test_write_to_another_pair_fails_after_a_fence_in_the_locks_pair[True]` failed, and its output was lost. It started 25 tests before the end and ended last but one, which suggests a timeout.
- **Search.** 932 runs under processor load passed. With random delays of the drives, 3% failed. Each of those failed in the last step, which waits until the child can write again. No write under the lost lock succeeded in any run.
- **Cause.** The test was wrong. In each failed run, pair 1 had fenced the paused host too. The test assumed that an attachment survives that, but one of a shared disk never does.
  A log line in the lock master showed the waiter: the other host, for the catalog bucket of the new disk. By the code, that is the scan for interrupted deletions, which follows a join within a second.
  The paused host keeps that bucket's lock for 20 ms after its last use.
- **The fence is intended.** A passive scan would avoid it, but a clean stop waits for that scan, and so would wait for `idle_fence_timeout` behind a dead host.
- **Fix.** The last step waits until the write succeeds, or pair 1 has fenced the host. It now also runs for the plain client, which had skipped it. The assertion on the write under the lost lock is unchanged.
- **Check.** With the same delays, 140 of 140 runs passed, 8 of them with both fences. The test still fails with release 0.3.0.
