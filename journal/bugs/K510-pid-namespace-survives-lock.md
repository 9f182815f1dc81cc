# K510: Pid 1 of a PID namespace survived a killed `fencevol lock`

- **Found by** the clients tester, a model.
- **Symptom.** A writer under `unshare --pid --fork` replaced the next holder's saved data in 15 of 15 rounds.
- **Cause.** The kernel does not force a SIGKILL from `F_SETSIG` on the init of a namespace, as it does one from `kill()` in an ancestor namespace.
- **Fix.** A guard process shares the lock's socket, waits for the exit of its own or an outer supervisor, and calls `kill()` for the group. It holds a shared `flock()` on the outer supervisors' pipes, for which they and their guards wait.
  Its session, name and command line differ from the supervisor's. The kill pipe stays, in case the guard is killed too ([K513](K513-killed-lock-guard.md)).
- **Regression of the first attempt.** The socket now outlives the supervisor, so a try-lock just after a kill failed while the guard was delayed. An open now also waits for a holder that has exited with its socket open.
- **Cost.** One more process for each `fencevol lock`. An open reads `/proc` for each holder of the disk, and waits until the promise ends for an exited holder whose forked child keeps the socket.
- **Limit.** From reading: a guard that does not run until the host has noticed the exit and the promise has ended is too late.
- **Tests.** `tests/cluster/test_lock_supervision.py`.
