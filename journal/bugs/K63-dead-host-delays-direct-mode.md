# K63: A dead host delayed direct-mode requests

Found by the cache tester, a model.

**Symptom.** After a host was killed, another host's writes of a hot block stalled for 1.5 s if one of its clients wrote
into a hole of the same 1,020 MiB.

**Cause.** Every request pins the map block. The first write waited for the exclusive lock, which the dead host's shared
lock blocked, and the host's later shared pins queued behind that waiter.

**Fix.** Shared pins pass a waiter whose upgrade has been unanswered for 20 ms, as shared requests do on the master.
After the grant they queue again. The waiter may then have to wait for those that passed, so no recall takes the block
before it has run; otherwise it could lose each grant.

When two live hosts upgrade the same block, the master recalls the shared lock of the second. Its passing pins then request
that lock again, which the master grants past the blocked waiters.

**Cost.** A recall can wait for the requests that have passed. The second host fetches the map block again for each request until the fence.

**Tests.** `UnreachableHost.AFirstWriteThatWaitsForItDelaysNoOtherRequest` fails without the fix.
`APassedFirstWriteKeepsItsGrantUntilItRuns` covers the recall, and `FirstWritesOfTwoHostsDelayNoOtherRequest` the second host. In the tester's script the longest write took 21 ms.
