# K1643: After the close of a holder's handle, a write to another pair fails (open)

- **Found by** a model tester.
- **Symptom.** 40 of 50 writes directly after `fencevol_close` failed, and none after an unlock. No data is lost.
- **Cause.** The close returns at once. The host cannot order two sockets, so it refuses all that it has received when the lock ends.
- **Options,** neither built. If the host accepted those writes, one that was sent under the lock could land after the next grant. The library could make the process's next write wait for the release, but that does not cover its other NBD clients.
- **Test.** The expected failure `test_write_to_another_pair_succeeds_after_the_close_of_a_holder`.
