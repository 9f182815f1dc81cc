# K946: A migration succeeds, and leaves a stale guest

- **Found by** a model tester.
- **Symptom.** The destination's host crashed during the copy, or the source's host was down at the source's end. `virsh migrate` succeeded, and the
  guest failed at once or at the next reboot of the former hypervisor.
- **Cause.** A successor did not resume, and the detach handed over only to a live one. The hook did not repeat a failed detach.
- **Fix.** A successor resumes, because it can write nothing without a handover. `detach --migrated` ignores its liveness. The hook stores the reason,
  and retries in the background.
- **Test.** `test_migration_survives_a_crash_of_the_destination`, `test_migration_survives_a_crash_of_the_destinations_host`,
  `test_release_is_retried_until_the_host_is_back`.
- **Cost.** While the source's host process is down, the guest's writes wait.
