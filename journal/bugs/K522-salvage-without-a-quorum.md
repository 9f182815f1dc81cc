# K522: Without a quorum, `force` skipped the comparison of a salvaged log

Found and fixed by a fixer, a model, in a search for the mistake of [K521](K521-election-hides-the-peer-from-force.md) elsewhere.

**How it showed.** `force` opened a damaged store whose log was older than that of the running peer, and two monitors restarted. The command forced every shard instead of failing.

**Cause.** It compares the logs in the status that it has 3 s after the store opened. If that status had no quorum, it went on without a comparison. By reading, the status of a new leader can also lack the peer's report.

**Fix.** Without a quorum the command fails, and a new leader restarts the 3 s.

**Cost.** After that failure the operator compares the logs and repeats the command, as after the refusal for a newer log.

**Test.** `test_force_stops_if_the_quorum_is_lost_before_the_logs_are_compared` fails without the fix. No test covers the restart of the 3 s.
