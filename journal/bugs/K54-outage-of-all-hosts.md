# K54: An outage of all hosts' links fenced some of them afterwards

Found by the trials of a6518d9, by a model.

**How it showed.** After all 16 hosts were cut from the targets for 3.3 s, or from the monitors for 0.85 s, some were fenced.

**Cause.** That of [K53](K53-short-cut-fences-host.md): the hosts returned seconds apart, each by the phase of its own backoff, and the first
ones waited for the others.

**Fix.** That of K53. With only that, 8 hosts were still fenced in six cuts. The two directions of a connection back off
separately, and callbacks that kept arriving made a host believe in a connection that carried nothing upward. Now only an
acknowledgement, or part of a long message, keeps a connection, and the primary sends a `Pong` whenever it has heard
the host and acknowledged nothing. The scripts for both outages then fenced nobody.

**Tests.** `ShortCut.OfAllHostsReportsNobody` (up to 5 s in steps of 20 ms) and
`ShortCut.OfOnlyTheHoldersUploadIsNoticedAlthoughCallbacksArrive`. I could not make the simulator show the monitors' form on the old code; it has
only K53's test.
