# K500: `status` showed a serving shard during a cold start that could not end

- **Found by** simulator seed 7015657 at commit 162dcc6, and traced by a developer, a model.
- **Symptom.** The only in-sync target of four shards had an old disk, and the monitors then made a cold start. No host had a lease, but `status` showed one shard as serving.
  The simulated operator therefore did not recognize the wait, and did not force the peer.
- **Cause.** A primary keeps its lease during a cold start. The status allowed for a cold start that waits for a target's logs, but not for one that waits for a log that reaches its floor.
- **Fix.** Such a shard is shown as waiting, and its reason names the shard that lacks the log. The wait itself is correct, and the checkers are unchanged.
- **Cost.** None.
- **Test.** `OldTargetDisk.StatusShowsNoServingShardWhileAColdStartLacksALog` fails without the fix. With it, the seed passes at that commit after one override, without a loss.
