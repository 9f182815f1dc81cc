# K1461: A permanently starved target is never excluded

- **Found by** a model tester of the [rule for overloaded nodes](../overload-and-liveness.md), which caused it.
- **Symptom.** One target was paused for 300 of every 310 ms. After 20 s it was in sync, the health was `redundant`, and a saved write took 291 ms. Release 0.3.0 excluded it after 2.3 s.
- **Cause.** `LinkProber` subtracts the wait for a processor from its probes, and no other verdict of `SlowTargetRules` covered that wait. The excuse never expired.
- **Fix.** The monitors mark a target whose scheduling delay has been far worse than its peer's for twice `stall_timeout`. The heartbeat already had that field. It is a maximum, so the round trip, which one pause does not raise, must be long too.
- **Cost.** The exclusion takes 30 s, because a shorter starvation is the overload of K730. The part is reported as `link`, as in 0.3.0; a new value would need a new format.
- **Test.** `StarvedThreads.ThatNeverRecoverGetTheirTargetExcluded`, the former expected failure. `OfBothTargetsExcludeNobody` and `WithSinglePausesExcludeNobody` bound the rule.
