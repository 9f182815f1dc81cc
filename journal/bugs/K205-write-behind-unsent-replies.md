# K205: An unlock failed the write of a client that read its replies slowly

- **Found by** the clients tester, a model.
- **Symptom.** A client that took its replies at 400 KiB/s got `EIO` for a write when another client released an unrelated lock.
- **Cause.** The write waited for memory that the unsent replies held. The release's timeout counted only payload as progress.
- **Fix.** A change of the unsent output counts too, and makes the host look for free memory again.
- **Cost.** A client that keeps reading delays a release until its write has memory.
- **Test.** `test_write_behind_slowly_read_replies_succeeds_during_a_release`.
