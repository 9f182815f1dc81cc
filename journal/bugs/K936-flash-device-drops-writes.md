# K936: A restart of the host, or a plain migration, drops UEFI variables

- **Found by** a model tester.
- **Symptom.** With `<nvram>` on fencevol, the guest got a success for each write after a clean restart of the host, or after a migration by a plain
  name, and the disk had none of them.
- **Cause.** QEMU's flash device has no error policy, and only logs an error. libvirt 9.0 sets no `reconnect-delay`.
- **Fix.** The hook refuses a flash device on fencevol, and the host refuses a plain destination ([ownership](../ownership.md)).
- **Test.** `test_nvram_on_a_disk_is_refused`, `test_migration_to_a_plain_name_is_refused`.
- **Cost.** UEFI variables are in a file. A domain that runs with `<nvram>` on fencevol continues, and keeps the risk until its next start or
  migration.
- **Still open.** Without libvirt, the host cannot recognize a flash device behind a token. It does report each error to QEMU.
