# K973: A dead idle host blocks every hand-over for 90 s

- **Found by** a model tester who compared release 0.3.0 with 0.2.0.
- **Symptom.** A drain took 96 s, and writes beyond a joiner's quota 91 s.
- **Cause.** The monitors refuse a hand-over while a host has no lease. No primary reported that host as awaited, so only `idle_fence_timeout` ended the wait. If it was the only host, no fence timer ran at all.
- **Fix.** A refusal marks each host without a lease as awaited, until it has one again. The primary repeats the hand-over once a host's epoch has ended, instead of after its backoff. If no host has a lease, the hand-over is granted.
- **Not counted.** A plain fail-back. Nobody waits for it, so it would fence a paused host for nothing. The monitors tell it from the view: the peer is the preferred primary, and the primary is in sync everywhere and not leaving.
- **Rejected.** Granting the hand-over, so that the new primary awaits the reclaim. The shard would grant no lock until the fence.
- **Cost.** A host that pauses for `fence_timeout` during a drain is fenced, as it already is during a failover.
- **Tests.** `RefusedHandOverTest` in `membership_test`, and `test_crash_of_an_idle_host_does_not_delay_a_drain`.
