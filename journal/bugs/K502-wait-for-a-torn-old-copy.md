# K502: A rebooted target with every commit waits for its peer's torn old copy

Found by simulator seeds 7004008 (at 162dcc6) and 8002795 (at ee11168). It was first taken for a mistake of the simulator, until a second model reviewed [K501](K501-three-false-simulator-failures.md).
It has been shown only in the simulator.

**Symptom.** One target returns with an old copy from the middle of a write, while its in-sync peer reboots. No shard serves until the operator opens the first store.
The peer then serves without an override, and nothing is lost. With an old copy from between two writes, the same faults need no operator.

**Cause.** A circular wait. A torn log that lacks a known position may be misread, so its store stays closed until a peer has that position ([K77](K77-log-cut-at-start.md)).
Here a marker shows an uncommitted record, which the peer never stored. The rebooted peer has no proof of its own disk, and waits to compare logs with the closed store.

**Open.** The peer would have to be proven by the hosts and the monitors' floor while the other store is closed, as it is beside an opened old copy.
That is unsafe if the hosts have rebooted too: the closed store may be only misread, and hold the only copy of a commit.

**Attempt.** A model let the monitors exclude a running target with a closed store, if every active host has a lease and the waiting peer reaches every known commit. The hosts then prove the peer,
as after a dropped batch. That ended the wait in the test below, the only one that was run. It was not kept, by reasoning: the monitors get the same store state for a torn log, an unmounted disk and a passing read error.
If a host fails just after the exclusion, a wait that would have ended by itself could need `force`. A fix needs a store state for a lastingly torn log, and has not been shown to be impossible.

**Tests.** `OldCopyAndRebootedPeer.TornCopyNeedsNoOperator` is the expected failure. It also asserts that opening the store ends the wait, and that the saved block is read back.
`OldCopyAndRebootedPeer.IntactCopyNeedsNoOperator` omits the torn batch, and passes.
