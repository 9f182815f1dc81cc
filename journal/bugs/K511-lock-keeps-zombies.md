# K511: `fencevol lock` reaped no orphan while its command ran

- **Found by** the clients tester, a model.
- **Symptom.** A script stopped a daemon and polled it with `kill -0`, without end.
- **Cause.** The supervisor is a subreaper, but waited only for the command.
- **Fix.** It reaps every other child at each SIGCHLD. The command stays a zombie until its group is killed, which reserves the group's number.
- **Cost.** One system call for each signal.
- **Test.** `test_orphans_are_reaped_while_the_command_runs` in `tests/cluster/test_lock_supervision.py`.
