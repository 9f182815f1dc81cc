# K1481: A pending first write displaced a later read-only attachment

- **Found by** a model tester's random load. Release 0.3.0 has it too.
- **Symptom.** A plain client's first write waited for an older writer. `attach --read-only` succeeded meanwhile, and then so did the write. The reader got `EIO` for good.
- **Cause.** The writer tested for readers before its wait, and took its own claim after it. A reader's attach changes no field that `record_writer` compares.
- **Fix.** Each side tests for the other after it has its own claim. The earlier test remains, so that a refused write does not wait first.
- **Cost.** A plain client's first write takes one more round trip, or two if the disk has had an owner. If the write and the attach are simultaneous, both can be refused: a model tester saw that in 1 of 72 races.
- **Test.** `test_pending_write_and_read_only_attach_do_not_both_succeed`.
