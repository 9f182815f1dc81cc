# K404: A fenced holder wrote to a disk that it opened afterwards

- **Found by** the clients tester, a model.
- **Symptom.** A holder opened its data disk for each update, and ignored the loss of its lock. After a fence or a crash of its host, its write replaced the next holder's saved data.
- **Cause.** A process became stale only for the disks that it had open.
- **Fix.** The marker of K288 also refuses the holder's own opens, until it closes the handle of the lost lock or unlocks.
- **Rejected.** Making every holder stale for all disks needs a commit of the registry before each first lock, and does not cover new descendants.
- **Test.** `test_new_child_of_a_former_holder_does_not_write_after_the_next_grant` in `tests/cluster/test_lost_locks.py`. The tester's script passes for a fence, a pause and a crash.
