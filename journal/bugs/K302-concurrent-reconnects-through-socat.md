# K302: Concurrent reconnects through socat made it stale

- **Found by** the clients tester, a model, by reading the code. It repeated in 5 of 5 runs, and not with 100 ms between the connections.
- **Symptom.** After a clean restart, several connections came through one forking `socat` at once. All were refused until socat was restarted.
- **Cause.** Any open since the stop makes a suspended proxy stale, also one on its own host ([K30](K30-forking-proxy.md)). The second child saw the open of the first, which had not yet resumed the proxy.
- **Fix.** The children of a suspended proxy open one at a time. If the first closes during its open, that open still counts.
- **Cost.** The others wait for that one open.
- **Test.** `test_concurrent_reconnects_through_socat_are_served`.
