# K971: A connection deadlocked behind `socat -b 262144`

- **Found by** the long runs, which first filed it as no bug, and again by a model tester.
- **Symptom.** Pipelined reads of 4 MiB and writes of 1 MiB stopped for good.
- **Cause.** The host stopped reading while 1 MiB of replies was unsent, and socat read none while its own send blocked.
- **Fix.** Once the output has not drained for 10 ms, reads are deferred and the requests behind them start ([the options](../nbd-memory.md#a-client-that-does-not-read-while-it-sends)).
- **Cost.** Such a write can take effect before an earlier read that is still in flight, as NBD permits. A stalled connection can exceed its memory by 128 KiB and one small operation.
  If the client stays stalled during a clean stop of its host, the reply to such a write is lost, so its attachment of a shared disk becomes stale. Release 0.3.0 left that write unread, and the attachment resumed.
- **Test.** `BlockingSenderTest.*` and `test_pipelined_requests_pass_a_proxy_with_a_large_buffer`.
- **Open.** The host still stops reading behind 512 requests, or 16 while its buffers are taken, because each deferred request takes memory. The expected failure is `test_write_behind_many_unread_replies_is_received`.
