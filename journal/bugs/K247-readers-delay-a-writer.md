# K247: Short-lived readers delay a single writer

- **Found by** a tester, a model, by reading.
- **Symptom.** With 10 ms of disk latency, four loops of `nbdinfo --map` on another host delayed a saved write by up to 1.8 s, against 0.1 s with one loop. With stores
  in memory, 16 loops delayed it by 61 ms at most. No request failed.
- **Cause.** Each new reader's barrier revokes the permission to write. `WriterPermit::wait_for_permission()` starts again if another barrier commits before its grant has been announced.
- **Fix.** A barrier first probes the hosts that hold a claim of the disk, and they answer when their running takeovers have ended. A takeover waits for no barrier: a request that waits for one does not count as an operation.
  So only the barriers that had passed this probe before a takeover began can restart it.
- **Cost.** One more probe for each barrier. Hosts of an earlier release answer it at once.
- **Test.** `ReadBarriers.DoNotStarveTheWriter` in `tests/unit/disk/read_barrier_test.cpp`. It replaces an expected failure that measured a latency.
