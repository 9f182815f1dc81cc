# K55: Packet loss and repeated resets fenced a host

Found by the trials of a6518d9, and by the simulator.

**How it showed.** A host that lost 20% of its packets was fenced within two minutes. Repeated resets of all hosts could
block a lock's waiters, or fence a slow host.

**Cause.** For the loss, that of [K53](K53-short-cut-fences-host.md): three losses of one segment are a silence of 1.4 s. For the resets, a new
session repeats each message from its start.

**Fix, partial.** With K53's fix the script lost 20% of 53,431 packets in 120 s without a fence, in one run. At 35% the host was still fenced in about half of the runs of the
expected failure `test_packet_loss_fences_nobody`.
The resets are open: they need sessions that resume within a message.

`Reconnect.AHolderWhoseWriteNeverArrivesIsReported` failed after K53's change, with 18.5 s against its bound of 18 s. Fifteen sessions of one second reached
`idle_fence_timeout` or just missed it, depending on the latency of two resets. The stall was measured too short: it now begins with the
message that the first reset interrupts. Counting the running session instead reported a holder whose transfer was about to succeed.
