# K1645: Atomic operations ignored the rate limits

- **Found by** a model tester.
- **Symptom.** With `--iops-limit 10`, one thread committed about 500 compare-and-writes a second.
- **Cause.** The application commands started before the admission.
- **Fix.** Each atomic operation is admitted as a write of its replacement, once its payload is complete.
- **Cost.** It delays the later requests of its connection, as a write does.
- **Test.** `test_atomic_operations_count_as_writes`.
