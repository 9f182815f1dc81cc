# K933: `migrate --copy-storage-all` reverts saved writes

- **Found by** a model tester.
- **Symptom.** libvirt mirrored a fencevol disk onto itself. The mirror's first write made the source stale, and its outdated chunks overwrote the
  guest's last saved writes.
- **Cause.** That of [K931](K931-resumed-source-is-overwritten.md).
- **Fix.** The mirror's writes wait for a handover that never comes. The migration fails after 30 s, and the source continues.
- **Test.** `test_write_of_a_successor_waits_for_the_end_of_its_source`, `HandoverTest.WriteOfASuccessorTimesOutAndCanBeRepeated`.
- **Cost.** Such a migration needs `--migrate-disks`.
