# K284: An ended command's atomic operation on another disk landed after the next grant

- **Found by** the third hosts tester, a model.
- **Symptom.** Under its lock the next holder read zero, and later the value of the old holder's compare-and-write.
- **Cause.** The wait of K214 counted only NBD requests as modifications.
- **Fix.** It counts atomic operations too.
- **Cost.** A release waits for those of ending connections.
- **Test.** `test_killed_command_changes_no_other_disk_after_the_next_grant` in `tests/cluster/test_locks_over_disks.py`.
