# K247: Short-lived readers delay a single writer

**Open.**

- **Found by** a tester, a model, by reading.
- **Symptom.** With 10 ms of disk latency, four loops of `nbdinfo --map` on another host delayed a saved write by up to 1.8 s, against 0.1 s with one loop. With stores
  in memory, 16 loops delayed it by 61 ms at most. No request failed.
- **Cause.** Each new reader's barrier revokes the permission to write. `WriterPermit::wait_for_permission()` starts again if another barrier commits before its grant has been announced.
- **What a fix needs.** Barriers that wait for a pending grant, without making two hosts' probes wait for each other. No fix was built.
- **Test.** `tests/known_bugs/test_delayed_writer.py`, an expected failure.
