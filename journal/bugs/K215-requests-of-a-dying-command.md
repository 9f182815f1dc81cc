# K215: A killed command's queued requests started after the next grant

- **Found by** the clients tester, a model, with a command that had 2 GiB of memory. [K12](K12-late-writes-under-a-lock.md) had admitted the case.
- **Symptom.** After SIGKILL of `fencevol lock`, the dead command's write-zeroes replaced the next holder's saved write.
- **Cause.** A dying process frees its memory before it closes its socket, and the host went on to start the requests in it.
- **Fix.** A release closes each connection whose process has a pending SIGKILL, if the host has ever had to pause its input.
- **Cost.** One read of /proc/PID/status for each such connection and batch of releases.
- **Test.** `test_killed_command_starts_no_request_after_the_next_grant` in `tests/cluster/test_client_exits.py`, which holds the process at its exit.
