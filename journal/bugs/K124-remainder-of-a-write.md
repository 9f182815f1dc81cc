# K124: The remainder of a holder's large write landed after the next grant

- **Found by** the hosts tester, a model.
- **Symptom.** At a clean stop, the end of a write of 32 MiB replaced the next holder's saved block. An unlock and a close had the same gap.
- **Cause.** The release of K12 waited for operations of at most 1 MiB. A request whose payload was still arriving, or that waited for memory, started further ones afterwards.
- **Fix.** A release first waits until every connection of the disk has submitted all operations of its current modifying request. A request that makes no progress for
  `submission_timeout` (2 s, checked at that interval), while no operation of its connection runs, fails with `EIO`. Its payload is skipped, and the connection continues.
- **Cost.** A release can wait up to 4 s for a stalled client of the same disk and host, whose write then fails, whether or not it belongs to the holder. The host cannot tell.
  A client that keeps sending delays the release until its request ends. After a holder's exit, opens wait as long (K127).
- **Tests.** `tests/cluster/test_partial_writes.py`.
