# K533: A lock command that read the terminal stayed stopped, and kept the lock

- **Found by** the clients tester, a model.
- **Symptom.** The command read the terminal after `fencevol lock ... &` and `fg`, or while standard input was a pipe. Ctrl-C, SIGTERM and a hangup did not end it.
- **Cause.** The command's group became the foreground only at its start, and only if standard input was the terminal. SIGTTIN then stopped it, and nothing sent SIGCONT.
- **Fix.** While the command is stopped by SIGTTIN or SIGTTOU, the supervisor checks every 100 ms whether it is in the foreground, and then passes the terminal on. A forwarded signal also resumes such a command.
- **Scope.** The supervisor sees only the stop of its direct child. [K534](K534-nested-lock-without-a-terminal.md) covers nested locks.
- **Test.** `test_command_that_reads_the_terminal_ends` in `tests/cluster/test_lock_supervision.py`.
