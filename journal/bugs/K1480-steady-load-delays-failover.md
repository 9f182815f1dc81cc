# K1480: A steady load tripled the time to a failover

- **Found by** a model tester. The [rule for overloaded nodes](../overload-and-liveness.md) caused it.
- **Symptom.** At 2,000 small writes per second, a cut from the monitors to one target stalled I/O for 3.5 s, in 6 of 6 runs. Release 0.3.0 took 1.05 s.
- **Cause.** Every steady load is near its own peak, so it counted as a saturation, and the age of an unanswered heartbeat became a delay. K1460 was the same mistake in the link's probes.
- **Fix.** As there, only a rate above one that the link has carried with prompt answers explains a silence. That rate is from one window earlier, because socket buffers accept a burst before any answer is late.
- **Cost.** None was seen. The tester's script took 0.99 s, in one run.
- **Test.** `SaturatedAdapter.UnderASteadyLoadExcusesNoUnansweredHeartbeat`.
