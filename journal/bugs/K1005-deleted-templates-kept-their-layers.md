# K1005: After 31 restores by clone, a disk could have no snapshot

- **Found by** a model tester.
- **Symptom.** The only disk had 32 layers and no snapshot, and 2 MiB of data took 65 MiB.
- **Cause.** A layer was merged only into a child of the same owner, even if that owner was deleted.
- **Fix.** A deleted disk's layers are [merged into its last clone](../returning-space.md#deleted-templates-k1005).
- **Cost.** One copy of the template. The deletion, and commands for the clone, can take 2 s longer.
- **Tests.** `SpaceReturn.DeletedTemplateIsMergedIntoItsLastClone`, `test_disk_has_a_snapshot_after_many_restores_by_clone`.
