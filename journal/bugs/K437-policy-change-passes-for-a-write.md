# K437: A change of the policy made a migrated VM stale

- **Found by** the third VMs tester, a model. It is a flaw in the fix of [K406](K406-idle-application-breaks-a-migration.md).
- **Symptom.** A VM migrated beside an idle application, and had not written since. `disk set --shared` and back made it stale.
- **Cause.** The change erases the writer's open number, and zero counted as that of a client older than the source.
- **Fix.** Zero counts as no writer.
- **Cost.** An older application's write goes unnoticed if the policy also changes before the destination's host has restarted. The check of the VM's reads still applies.
- **Test.** `test_policy_change_does_not_pass_for_the_write_of_an_application`.
