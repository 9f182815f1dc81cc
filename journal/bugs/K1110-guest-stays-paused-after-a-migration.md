# K1110: A guest stays paused if its first request after a migration fails

- **Found by** repeating the test of K946 under load: 1 of 13 runs, and then 6 of about 220 migrations in a loop.
- **Symptom.** The destination's host had restarted during the migration, so the guest's first write failed and paused it. `resume-guests` never
  resumed it.
- **Cause.** If the guest pauses before libvirt completes the migration, libvirt records the reason `user`. `resume-guests` leaves such a domain
  alone.
- **Fix.** For a domain with that reason and a failed fencevol disk, it asks QEMU, whose status is `io-error` only if the error has paused the guest.
- **Test.** `test_pause_by_the_user_is_ended_only_if_qemu_names_an_error`.
- **Cost.** That query marks the domain as tainted.
