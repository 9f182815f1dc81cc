# K456: The override of a killed `force` is committed later

Found by the fixer of [K442](K442-pending-override.md), a model. It is what that fix leaves.

**How it showed.** Both followers were paused between the command's election and its proposal. The command waited and got SIGKILL. The override was committed when they resumed.

**Why the commit cannot be prevented.** In any protocol, some message of the command is the last one that the override needs. Take one run in which the command is killed just after it has sent that message, and one in which it lives and reports success.
The nodes receive the same messages until the override takes effect, so it does in both. A time limit on the commit would only shorten the delay: a command that is killed just before it prints its success
also leaves an override of which the operator was not told.

**Fix.** The commit no longer destroys anything. The forced shards wait until the command has printed the override and [confirmed it](../history-ids.md#a-killed-force).

**Test.** `test_override_of_a_killed_force_discards_nothing`.
