# K1322: A host's crash during the detach of several disks fails the token's other disks

- **Found by** a model tester, before the release.
- **Symptom.** `detach TOKEN A B` waited for the pair of `B`, and the host crashed. After its restart, the token's root disk was stale.
- **Cause.** The record of `A` was already erased, but the token file was saved only at the command's end. A listed disk without a record counts as lost,
  and a token resumes all of its disks or none.
- **Fix.** A command that names several disks saves the token file after each.
- **Test.** `test_crash_during_an_unplug_costs_a_token_no_other_disk`.
- **Cost.** One more write of that file, which is in memory, for each named disk.
