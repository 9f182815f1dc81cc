# K1461: A permanently starved target is never excluded (open)

- **Found by** a model tester of the [rule for overloaded nodes](../overload-and-liveness.md), which caused it.
- **Symptom.** One target was paused for 300 of every 310 ms. After 20 s it was in sync, the health was `redundant`, and a saved write took 291 ms. Release 0.3.0 excluded it after 2.3 s.
- **Cause.** `LinkProber` subtracts the wait for a processor from its probes, and no other verdict of `SlowTargetRules` covers that wait. The excuse never expires.
- **Not attempted.** `StarvedThreads.OfATargetAreNoSlowLink` requires the excuse for 13 s. A fix needs a verdict for a longer starvation beside a peer with spare capacity.
- **Test.** `StarvedThreads.ThatNeverRecoverGetTheirTargetExcluded` is the expected failure.
