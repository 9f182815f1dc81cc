# K1740: A write directly after the close of a lost handle takes the other lock (open)

- **Found by** a model tester of the fix of [K1646](K1646-second-lock-hides-a-lost-lock.md), which caused it.
- **Symptom.** `disconnect` took one of a process's two locks. The process closed that handle, and wrote through the other at once. That write failed with `LOCK_LOST` in 4 of 4 runs, and succeeded after 0.5 s.
- **Cause.** The host has already closed the lost connection, so it learns of the close only from its poll of the marker, every 20 ms. It must then refuse all input that it has received.
- **Options,** neither built. The host could poll before each write of a holder, but a throttled write from before the close would then land after the next grant. The library could ask the host to poll, and wait for that, which needs a new request.
- **Why K1646's fix stays.** That bug overwrote saved data, and this one is a safe refusal.
- **Test.** The expected failure `test_second_lock_survives_a_write_after_the_close_of_a_lost_handle`.
