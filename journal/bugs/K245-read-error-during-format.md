# K245: A read error during the format of a replacement ended the target

- **Found by** a tester, a model, as a lead.
- **Symptom.** The target exited with status 1 if a read failed while it checked that its new store was blank.
- **Cause.** Every result of the replacement was final.
- **Fix.** An I/O error is reported in `status` and tried again, as it is for an existing store.
- **Cost.** A target whose blank device keeps failing waits instead of exiting.
- **Test.** `test_format_of_a_replacement_is_repeated_after_a_read_error`.
