# K283: A killed command's writes to another disk landed after the next grant

- **Found by** the third hosts tester, a model.
- **Symptom.** `fencevol lock` got SIGKILL while its command, with 100 MiB of memory, was zeroing another disk. That erased saved writes of the next holder.
- **Cause.** The command's socket closes only after its memory is freed, and a release tested for a pending SIGKILL only on connections that had once been blocked.
- **Fix.** It also tests each connection of another disk that has a modification running.
- **Cost.** One such test for each of those connections, in each batch of releases.
- **Test.** `test_killed_command_changes_no_other_disk_after_the_next_grant` in `tests/cluster/test_locks_over_disks.py`.
