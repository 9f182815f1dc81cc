# K1400: A target that replaced its connections to the monitors counted as exited

- **Found by** a developer, with 48 hosts and target links of 5 MB/s with a queue of 1 s. All seven shards excluded a running target because it "has closed its connections".
- **Cause.** The target closed connections whose answers were late. The monitors took that for the end of its process, and granted its peer's request at once. Hosts had had the same bug.
- **Fix.** Closed connections prove no exit if the target has reported late answers, and its peer's request comes from a timeout. A process that has exited refuses the peer's connections, so that case is as fast as before.
- **Wrong attempt.** The hosts' rule, which ignores a close after 400 ms of silence, also hid the reset from a target's rebooted machine. Its next process was then refused for 1 s, and two tests failed.
- **Test.** `StarvedThreads.ATargetThatReplacesItsConnectionsHasNotExited`.
