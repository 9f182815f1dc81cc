# K932: A second start after an offline migration displaces the running VM

- **Found by** a model tester.
- **Symptom.** After `virsh migrate --offline --persistent` of a running domain, `virsh start` on the destination succeeded, and its guest overwrote
  saved data. A stopped domain with plain names could never start there.
- **Cause.** The hook marks the XML of a migration, because `prepare` is not told why a domain starts. An offline migration stores that XML as the
  definition, so every start ran `attach --from`.
- **Fix.** The mark has a nonce, and `prepare` ignores a mark whose nonce is in the stored definition. That also replaces the removal of the mark
  after a persistent migration.
- **Test.** `test_start_after_an_offline_migration_is_an_ordinary_one`.
- **Cost.** None. The definition keeps an element `<fencevol:run>` without an effect.
