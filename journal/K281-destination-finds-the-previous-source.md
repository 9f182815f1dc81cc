# K281: A destination takes the VM's previous source for its own

**Open.**

- **Found by** the third hosts tester, a model. It is a regression from the fix of K217, which lost saved data and therefore stays.
- **Symptom.** A VM migrates from A to B. C starts while A still exists, and B first writes after that. B migrates to C, and every request of the guest to that disk fails.
- **Cause.** C takes the last writer, A, for its source, so B's write is a third client's. C sends no request before it runs, so nothing fails the migration in time.
- **Attempt.** C took the newest older VM for its source. That was built, and fixed this case. But it brought K217 back where B is another VM that has once migrated:
  A migrates to C, B writes, and C overwrites that saved write. `test_migration_keeps_the_protection_against_a_vm_that_has_migrated` shows that.
- **Not tried.** Refusing C's open while a writer and a newer VM are both connected. That also refuses migrations that succeed today.
- **Test.** `tests/known_bugs/test_chained_migrations.py`, an expected failure.
