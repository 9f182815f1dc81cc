# K222: One connection that requested and withdrew a lock stalled its host's saved writes

Found by the second clients tester, a model.

**How it showed.** After 25 s of pipelined requests and withdrawals, another disk's saved write took 8.7 s, and the host had grown to 946 MiB.

**Cause.** A withdrawal is answered at once, so no limit counted its two messages to the primary of shard 0. The journal's commits queued behind them.

**Fix.** After 256 withdrawals the host sends no further request for an application lock until the primary has answered a probe. A request that is withdrawn meanwhile is never sent.
The script's write now takes 0.02 s, and the host has 31 MiB.

**Cost.** One more round trip for the lock requests that follow each 256th withdrawal.

**Test.** `AdvisoryClient.QueuesABoundedNumberOfWithdrawals`, which fails without the fix.
