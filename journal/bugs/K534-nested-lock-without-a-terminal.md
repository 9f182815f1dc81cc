# K534: The command of a nested lock does not get the terminal

- **Found by** the fixer of K533, a model, by reading. The case with piped input is reproduced.
- **Symptom.** The command stays stopped at its read of the terminal, and keeps both locks.
- **Cause.** Only a supervisor in the foreground can pass the terminal on, and the outer one sees only the stop of its direct child.
- **Fix.** While its command waits for the terminal, a nested supervisor sends SIGURG to the next outer one, which passes on the terminal if it is in the foreground, and otherwise the request.
- **Cost.** One signal for each level every 100 ms during that wait.
- **Test.** `test_command_that_reads_the_terminal_ends` in `tests/cluster/test_lock_supervision.py`, with three locks.
