# K1162: After a move, the kernel's NBD client writes through a plain name

- **Found by** a model tester.
- **Symptom.** A write to `/dev/nbd0` with a plain name was refused before `disk move`, and accepted on the same connection afterwards.
- **Cause.** The reopen in the new pair read the command line again. `nbd-client` had exited, and so counted as an unknown program.
- **Fix.** A connection keeps the command line of its first open.
- **Test.** `test_move_keeps_the_refusal_of_a_block_server_that_has_exited`.
