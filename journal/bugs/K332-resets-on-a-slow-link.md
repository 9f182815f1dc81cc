# K332: The simulator rejected the fence of a host that could complete no session

Found by the simulator (seeds 4040361 and 4041403 at commit 7a814bc).

**How it showed.** Two faults overlapped: a host's connections to one target were reset every 134 or 40 ms, and that link had a latency of up to
100 ms in each direction. The host was fenced for making no progress, and the seeds failed with `no fault justifies a fence`.

**Cause.** The test was wrong. The fault of repeated resets assumed that each session outlasts the largest message. Here the connection, `Hello`, `Welcome` and the
reclaim took longer than a session on average. In the first seed the host had no session on that target for the last 4 s before its fence. To the primary that is a cut,
and [locks.md](../rules/locks.md#repeated-resets) has such a holder reported after `fence_timeout`.

**Fix.** An interval between two resets counts as a silence of the host if it is shorter than two mean round trips of that link. A fence still needs 1 s of silence in the 2.5 s before it.

**Test.** Both seeds pass at that commit with only the checker changed.
