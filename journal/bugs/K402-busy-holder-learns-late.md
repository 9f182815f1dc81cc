# K402: A busy holder learned of the loss of its lock after the next grant

- **Found by** a tester, a model. It is a regression from the fix of K282.
- **Symptom.** A holder kept reading while its host was cut off. Its loss descriptor became readable 0.4 s after the next holder's grant, and `fencevol_check_locks` could block for 1 s.
- **Cause.** The library took any reply after the promise's end for the sign of a pause, and waited 1 s for a current promise. But a host answers until its lease ends, 100 ms after the promise.
- **Fix.** The library measures the pause: it waits only if none of its threads has run for 200 ms, until about the promise's end or longer, while a call was running.
  A first version also required input, as before. With it, and without any change, the test of K282 failed now and then under load, when the receiving thread resumed more than 5 ms after the watch thread.
- **Cost.** One read of the clock for each receive of a handle that has requested a lock.
- **Test.** `tests/faults/test_lock_loss.py`.
