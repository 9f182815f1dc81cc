# The decision at the end of a log

## Problem

`check_log_end` interleaved reads, a query of the monitors and the rules of I17. Only whole stores with particular damage could test a rule, so nobody could list the cases.

## Options

| Option | Verdict |
|---|---|
| Read every fact, and then decide | Rejected. A further read can fail, which changes the error, and most starts need only two facts |
| A table that the product interprets, with lazily read facts | Rejected. It needs an interpreter of coroutines for 13 rows |
| Collect the facts in the old order, and pass them to a pure function. The table is the test's oracle | Chosen |

The 12 facts have 4,096 combinations, and `LogEndDecision` compares each with the first matching row. A second function combines the result with what is known about each shard.
Seeds 1 to 40 of the simulator had the same trace hashes before and after the change.
