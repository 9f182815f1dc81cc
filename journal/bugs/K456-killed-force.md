# K456: The override of a killed `force` is committed later

Found by the fixer of [K442](K442-pending-override.md), a model. It is what that fix leaves.

**How it showed.** Both followers were paused between the command's election and its proposal. The command waited and got SIGKILL. The override was committed when they resumed.

**Why it stays.** In any protocol, some message of the command is the last one that the override needs. Take one run in which the command is killed just after it has sent that message, and one in which it lives and reports success.
The nodes receive the same messages until the override takes effect, so it does in both. A time limit on the commit would only shorten the delay: a command that is killed just before it prints its success
also leaves an override of which the operator was not told.

**Test.** `test_killed_force_has_no_later_effect` is the expected failure.
