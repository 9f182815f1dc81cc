# K287: An unlock waits for an ended client of an unrelated disk

**Partly fixed.**

- **Found by** the third hosts tester, a model. It is a regression from the fix of K214, which lost saved data and therefore stays.
- **Symptom.** A client without a lock was killed with 192 GiB of write-zeroes running. Another process's unlock on another disk took 10 s instead of 0.04 s.
- **Cause.** A release waits for the modifications of every ending connection of its host.
- **Fix.** A release cancels the rest of the trims and write-zeroes of a connection that has ended without `DISC`. Nobody can receive their replies, so they may have any effect.
  The test is `test_unlock_cancels_the_queued_zeroing_of_an_ended_client`.
- **What remains.** A started part that waits for a silent host still delays the release.
- **Option.** Wait only for the holder's descendants. A dead process has no parent to look up, so the ancestors would have to be recorded at each open, and a writer that is no descendant would lose the protection. It was not built.
- **Test.** `test_unlock_does_not_wait_for_an_unrelated_client` in `tests/known_bugs/test_lock_attribution.py`, an expected failure.
