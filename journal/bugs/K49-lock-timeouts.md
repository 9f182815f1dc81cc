# K49: Lock requests outlasted their timeouts

- **Found by** the clients tester and an earlier stress tester, both models.
- **Symptom.** `lock --try` hung without quorum, and on a host whose `lease_timeout` had been raised before the monitors'. `fencevol_lock` ignored its timeout while another thread's write was blocked.
- **Cause.** `--try` had 2 minutes for its open and no limit for the lock. The promise's margin was a tenth of the configured lease, which exceeded the granted one. The library waited for its socket without a deadline.
- **Fix.** `--try` allows 10 s for each step. The margin is at most half of the longest renewed lease that the connection has seen. The library's wait for the socket has the deadline, and a withdrawal
  that cannot be sent is queued for the next sender or the watch thread.
- **Cost.** `--try` exits with 75 during an outage of over 10 s. The library's own try-lock still waits, as documented.
- **Tests.** `tests/cluster/test_lock_timeouts.py`.
