# K530: The end of a `fencevol lock` killed the lock command of a daemon

- **Found by** the clients tester, a model, as a regression of [K446](K446-three-nested-lock-commands.md).
- **Symptom.** A script under a lock started a daemon with `setsid -f`, and the daemon ran a job under a lock of its own. When the script ended normally, the job got SIGKILL halfway through its writes.
  A daemon's job that waited for the same lock did not start at all.
- **Cause.** A nested supervisor took the parent of its group's leader for its outer supervisor. A supervisor is a subreaper, so it is also the parent of groups that it does not kill.
- **Fix.** Before its exec the command stores its group in the modification time of the exit pipes, and a nested supervisor uses only pipes that name its group. A comparison of sessions would miss an orphaned `timeout`, which only changes its group.
- **Cost.** Two system calls for each command.
- **Test.** `test_lock_of_a_daemon_outlasts_the_outer_lock` in `tests/cluster/test_lock_supervision.py`.
