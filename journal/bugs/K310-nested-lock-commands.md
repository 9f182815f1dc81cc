# K310: The command of a nested `fencevol lock` wrote after the outer lock's next grant

- **Found by** the clients tester, a model, as a lead from reading.
- **Symptom.** The outer of two nested `fencevol lock` commands got SIGKILL. On a busy machine the inner command replaced the next holder's saved write in 129 of 431 rounds.
- **Cause.** The kernel kills the outer group, which has the inner `fencevol` but not its command. That dies only when the inner `fencevol` has exited, and the outer lock was released meanwhile.
- **Fix.** The locks of a process that has exited are released only when no other exiting process of the host has a lock on an open connection. No round of 488 failed with it.
- **Different hosts.** That wait sees only one host's holders. With the inner `fencevol` on another host and stopped in its exit, its command replaced the next holder's write.
  Each `fencevol lock` now holds the only write ends of two pipes. A nested one finds its outer ones as the parents of its group leaders, opens their pipes through `/proc`, and arms them with SIGKILL for its own command's group.
  Inherited descriptors or a variable were rejected, because a program in between can drop them. It needs the same user, program name and PID namespace.
  Writes that the other host had already received were still late: see [K531](K531-nested-lock-on-a-paused-host.md).
- **Cost.** That release reads `/proc` for each holder of the host, and waits for an unrelated holder that exits at the same time. An unlock or a close by a live process does neither.
- **Tests.** `test_lock_of_a_killed_command_outlasts_a_nested_command` and `test_nested_command_ends_before_the_next_grant` in `tests/cluster/test_exited_holders.py`.
