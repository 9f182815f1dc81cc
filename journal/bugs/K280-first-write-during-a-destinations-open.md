# K280: A source's first write during its destination's open made the migrated VM stale

- **Found by** the third hosts tester, a model. It is a regression from the fix of K217.
- **Symptom.** A VM first wrote a disk while its next destination was opening it. The migration completed, and every request to that disk then failed.
- **Cause.** The destination saw the source's claim as a writer, but took the open number from the header, which still named an earlier writer. The source's record then counted as a third client's.
- **Fix.** The destination takes the newest older client that has a writer's claim.
- **Cost.** One more round trip to the lock master in the open of a destination, and a bisection if the header is behind.
- **Test.** `test_first_write_of_the_source_may_coincide_with_the_open_of_its_destination` in `tests/cluster/test_client_state.py`. It depends on timing to fail without the fix.
