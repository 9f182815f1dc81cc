# K53: A cut of one second fenced a host after its link was back

Found by the trials of a6518d9, by a model.

**How it showed.** With real packet drops for 1 s, the host was fenced 0.5 s after the cut had ended, 8 of 8 times.

**Cause.** TCP doubles its retransmission delay, so a connection stays silent for up to as long again as the cut lasted.
The heartbeat link gave up after 0.9 s, and its one new SYN was lost and repeated only a second later. A session with a
primary waited 4 s.

**Fix.** `SpareStreams` starts a new connection every `heartbeat_interval` while a link is silent, and keeps the old one. The first that is
established replaces it. If the peer's machine answers, the attempts slow down to a quarter, so a slow node gets no storm of handshakes.
Linux 6.1 cannot bound the retransmission delay of a socket.

**Wrong first guesses.**

- I replaced a session after 400 ms of silence, which made a reply on a link of 16 KiB/s start again for ever. It is now half of
  `fence_timeout`, and any byte counts, also within a TLS record.
- A primary without a lease answers no ping, so its hosts would have reconnected continuously. It now sends `PauseNotice`.

**Cost.** A changed protocol between nodes, and ten SYNs a second for each silent link. A cut within about three heartbeat intervals
of `fence_timeout` can still end in a fence, because the monitors count from the last heartbeat before it.

**Tests.** `LinkCut.OfOneHostFencesNobody` and `ShortCut.OfAHolderReportsNobody` sweep the length up to 1.2 s in steps of 20 ms, with
old connections that stay silent. Before the fix they failed at 860 ms and 200 ms.
