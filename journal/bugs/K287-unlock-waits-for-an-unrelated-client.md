# K287: An unlock waits for an ended client of an unrelated disk

**Partly fixed.**

- **Found by** the third hosts tester, a model. It is a regression from the fix of K214, which lost saved data and therefore stays.
- **Symptom.** A client without a lock was killed with 192 GiB of write-zeroes running. Another process's unlock on another disk took 10 s instead of 0.04 s.
- **Cause.** A release waits for the modifications of every ending connection of its host.
- **Fix.** A release cancels the rest of the trims and write-zeroes of a connection that has ended without `DISC`. Nobody can receive their replies, so they may have any effect.
  The test is `test_unlock_cancels_the_queued_zeroing_of_an_ended_client`.
- **Second fix.** The release also ends that connection's waits for a lock of a data block or a map block, before they have had any effect. That covers writes, first writes and trims.
  The tests are `test_unlock_does_not_wait_for_an_unrelated_client` and `ApplicationScenario.UnlockCancelsTheWaitsOfAnEndedClientForASilentHost`.
- **What remains.** An operation that the primary executes cannot be withdrawn without a new message: atomic operations, direct writes, reservations and copies from a snapshot. Neither can the lookups in the layers before such a copy.
  It delays the release until the silent host is fenced, which its own wait brings about after `fence_timeout`.
- **Option.** Wait only for the holder's descendants. A dead process has no parent to look up, so the ancestors would have to be recorded at each open, and a writer that is no descendant would lose the protection. It was not built.
- **Test.** `test_unlock_does_not_wait_for_an_unrelated_atomic_operation` in `tests/known_bugs/test_lock_attribution.py`, an expected failure.
