# K289: A `check` that waited for a dead host blocked renames

- **Found by** the third hosts tester, a model. It is a regression from the fix of K56.
- **Symptom.** A host crashed with a disk's header lock, and `check` ran. The rename of an unrelated disk took 14 s instead of 0.5 s.
- **Cause.** The check held the catalog's scan lock and a page while it waited passively for the header. The rename waited for the checking host, so nobody awaited the dead one.
- **Fix.** The check first reads every header with no lock of the catalog. That ends the exclusive locks on them.
- **Limit.** A host that takes such a lock and falls silent between the two passes still causes the wait.
- **Cost.** A check reads the catalog and the headers twice.
- **Test.** `test_check_that_waits_for_a_header_blocks_no_rename` in `tests/cluster/test_passive_waits.py`.
