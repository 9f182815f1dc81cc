# K331: The simulator rejected the fence of an epoch that its host never saw

Found by the simulator (seeds 3001239 and 4018096 at commit 7a814bc).

**How it showed.** A host was cut off 0.3 ms before its join was committed, and stopped cleanly during that cut. Its next process had the epoch fenced, and the seed failed with `no fault justifies a fence`.

**Cause.** The test was wrong. A host cannot leave an epoch that it does not know, and such an epoch has no client. The simulator allowed that fence,
but assumed that a host knows its epoch 500 ms after the join.

**Fix.** A host also counts as joining until a monitor has answered a heartbeat that names the epoch.

**Test.** Both seeds pass at that commit with only the checker changed.
