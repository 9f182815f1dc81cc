# K730: An overload gets running targets excluded and hosts fenced (partly open)

- **Found by** the runs on separate machines, and repeated in network namespaces with `bench/measure_saturation.py`.
- **How it showed.** `pair balance --jobs 32` or a prefill got a target excluded as "far slower than its peer". Starved targets were excluded as silent, stalled or unreachable, and monitors held elections.
- **Cause.** Every timeout of a target and a monitor was constant, and the rule for slow links could not tell a queue of the cluster's own traffic from a fault.
- **Fix.** `extend_timeout()` in `src/cluster/overload.h`, with the evidence of `LoopWatchdog` and `SaturationDetector`. See [the design](../overload-and-liveness.md).
- **Tests.** `SaturatedAdapterRate.*` and `StarvedThreads.*`.
- **Cost.** A node that loses power while it is overloaded is excluded or fenced after up to `stall_timeout`, and a leader is replaced after up to 4 s. No format changes.
- **Open.** A stall without any earlier delay, and a link whose capacity has fallen by a third, still look like failures.
