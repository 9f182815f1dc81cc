# K521: After an election, `force` took a running peer for stopped

Found by a tester and fixed by a fixer; both are models. Any election just before `force` could cause it, and the fix of [K442](K442-pending-override.md) added one to every `force`.

**How it showed.** The monitors' state was old, and target-0 had the newer logs of 5 of 7 shards, but no link to one monitor. `force target-1` forced all 7, and 1,024 saved blocks reverted:
in 3 of 88 runs, and in 19 of 42 with a `heartbeat_interval` of 300 ms.

**Cause.** Heartbeats are relayed only to the leader. That monitor won the election, and decided before the first relayed heartbeat. Every guard of `force` takes a target without a recent report for stopped.

**Fix.** The leader decides only if each target has a recent report, or is absent for the leader and for every monitor that it hears.
A target is absent for a monitor that saw it close its connection, or that has listened for four heartbeat intervals in vain. Otherwise the command repeats its request.
This also covers a leader that has just started or was paused.

**Not chosen.** The second request could name the shards that the first one selected, but an election can precede the first one too. A fixed delay after an election proves nothing if the relay is slow.

**Cost.** With a stopped peer, `force` waits until four heartbeat intervals after a monitor's start or pause. If a monitor hears the peer and no report reaches the leader, it fails after 10 s without an override.

**Test.** `MonitorAdminTest.ForceAfterAnElectionLeavesOutTheShardsOfARunningPeer` fails without the fix.
