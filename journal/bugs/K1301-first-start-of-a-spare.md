# K1301: A spare aborted at its first start

- **Found by** a model tester, in 4 of 8 recorded histories. An earlier fix of this release had caused it.
- **Symptom.** A spare without a store file exited with `std::bad_alloc`. Its second start succeeded.
- **Cause.** The check of an absent file creates it, and succeeds without suspending. `inspect_store` took any result at that point for an error, and copied an uninitialized string.
- **Fix.** It tests the result.
- **Cost.** None.
- **Test.** `test_first_start_of_a_spare_reads_no_uninitialized_memory`, which has glibc fill new allocations.
