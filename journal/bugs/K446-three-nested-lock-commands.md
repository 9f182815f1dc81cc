# K446: The command of three nested locks wrote after the outer unlock

- **Found by** the clients tester, a model.
- **Symptom.** After SIGTERM to the outer of three `fencevol lock` commands, the innermost command replaced the next holder's saved write in 24 of 60 rounds.
- **Cause.** The kill passed from level to level, each time at a supervisor's exit. The outer one waited only for the second level before its unlock.
- **Fix.** Each nested command is armed on the pipes of all outer supervisors ([K310](K310-nested-lock-commands.md)), and a supervisor closes them before its unlock.
- **Cost.** Two descriptors for each level of nesting.
- **Test.** `test_nested_command_ends_before_the_next_grant` in `tests/cluster/test_exited_holders.py`.
