# K490: No shard failed back on a machine that had just booted

Found by `test_scenario[primary-ahead]`, on a machine with an uptime of 11 minutes.

**How it showed.** Both targets were in sync, but one served every shard for the 120 s that the scenario waits. That scenario sets `target_timeout` to 1 h.

**Cause.** A hand-over starts at least `target_timeout` after the end of the last one. Before the first, that end was the clock's zero, which is the machine's boot.
With the default of 700 ms it has no effect.

**Fix.** The primary stores the earliest time of the next attempt, for which zero means now. I searched the other time points that start at zero for such a subtraction, and found none that delays anything for long.

**Cost.** None.

**Test.** `HandOver.StartsOnAMachineWhoseUptimeIsBelowTheTargetTimeout` fails without the fix.
