# K1600: `DISC` cut off the reads that it had passed

- **Found by** a model tester, from the code of the fix of [K971](K971-deadlock-behind-a-blocking-proxy.md), which caused it.
- **Symptom.** A client sent 100 reads of 1 MiB and `DISC`, and read 25 MiB/s. It got 32 replies; release 0.3.0 sends all.
- **Cause.** Once the output had stalled for 10 ms, `DISC` passed the deferred reads like any request. It started the close timeout, which allows 2 s in all for the client's reads.
- **Fix.** `DISC` waits until every query has started, as in 0.3.0. No input follows it, so a blocking proxy has finished its send.
  Suspending the timeout instead was not built: opens wait for a closing connection, so a stalled client would block them.
- **Cost.** None against 0.3.0.
- **Test.** `LimitsTest.DisconnectDoesNotStartTheCloseTimeoutOfDeferredReads`.
