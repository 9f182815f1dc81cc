# K513: Pid 1 of a PID namespace survives if the lock's guard is killed too



- **Found by** the developer of [K510](K510-pid-namespace-survives-lock.md), a model, as the remainder of that fix.
- **Symptom.** After SIGKILL to `lock-guard` and then to `fencevol lock`, the init of the namespace replaces the next holder's data. Other commands still die.
- **Cause.** Only the kill pipe is left, whose signal that process ignores.
- **Fix.** The command carries the number of its process group in the soft `RLIMIT_RSS`, which descendants inherit and `/proc/PID/limits` shows to every user. At an open, the host looks among the client and its ancestors
  for pid 1 of a namespace that is still in that group. Once the group's leader has ended, it refuses the open, and closes the connection at each lock release and probe.
  Such a handle takes the nesting locks of [K531](K531-nested-lock-on-a-paused-host.md), so the release probes its host. The rule keeps no state, and so outlasts a restart. A namespace that has left the group is served as before.
- **Cost.** Each open reads one more file of `/proc`, and more for a client in a namespace. A silent host of such a client delays the release until it is fenced.
- **What remains.** The namespace keeps running, so its effects outside the volume, or through a proxy outside it, can follow the next grant. So can its writes if it changes that limit.
  With no process left, only the kernel could kill it: only the process itself can set `PR_SET_PDEATHSIG`, a PID namespace or cgroup around the command needs privileges,
  and `PTRACE_O_EXITKILL` would break debuggers and set-user-id programs. None of these was built.
- **Tests.** The two tests `test_namespace_*_after_its_guard_is_killed` in `tests/cluster/test_lock_supervision.py`, and an expected failure in `tests/known_bugs/test_lock_attribution.py`.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed for the volume.** The lock's token ends with the lock, and a known proxy cannot write through a plain name (`tests/cluster/test_lock_tokens.py`). No storage system fences the namespace's other effects.
