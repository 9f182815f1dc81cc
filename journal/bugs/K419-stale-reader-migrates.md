# K419: A stale VM with a read-only disk can migrate



- **Found by** the clients tester, a model. The third VMs tester found the same for a written disk that a snapshot has made a backing file (K433).
- **Symptom.** A base image was written, so its VM became stale. That VM migrated, and its guest read the changed disk without an error, beside its cache of the old content. Nothing saved is lost.
- **Cause.** Only the source's last flush fails a stale VM's migration, and QEMU sends none for a read-only node.
- **Attempt.** In commit 4e6dc4e a stale VM kept a claim, and a destination's open failed if it found no other possible source. That stopped this migration, but caused
  [K440](K440-stale-vm-blocks-other-guests.md), and was undone.
- **Why no fix is possible.** The hosts get only the open of a process with `-incoming`, and nothing from its source. The migration of a healthy VM and a hot-plug into a VM that has migrated give
  them the same, and both are promised.
- **Test.** `tests/known_bugs/test_stale_readers.py` is an expected failure.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed for tokens.** Through a plain name, a stale VM has no claim, so its destination finds no source and is refused (`test_stale_vm_is_no_source_of_a_migration`). Another connected client can still pass for the source; `attach --read-only` excludes the write itself.

## Since [plain names neither migrate nor restore](../ownership.md)

**Fixed.** The host refuses both histories: a process with `-incoming` cannot open a plain name. The test is
`test_migration_to_a_plain_name_is_refused`. It costs one restart of each VM with plain names that is to migrate.
