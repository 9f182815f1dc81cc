# K924: With old monitor drives, a replaced or moved target served old data

Found by two model testers.

**Symptom.** After a power cut, the monitors had drives from before a replacement, and the peer was blank. The former target served, although the spare ran and a host had the record of the move. With blank hosts, so did a moved target's former machine.

**Causes.** The spare was refused as a second process. The peer's log had counted in place of a majority of the hosts, and was gone. A host's record that arrived after the check was adopted without a stop. A blank host counted as a witness.

**Fix.** See [the design](../lost-moves.md). An assigned spare that the view lacks may open its store, and its logs are evidence. With a blank target, all hosts must report, and half of them from their former drives.
Evidence that arrives later starts another cold start, unless a target has been forced since.

**Cost.** After a power cut that also costs a target its drive, a dead host, or a majority of hosts without their drives, needs `config apply --accept-data-loss`. Each host syncs one more block at its first view of a pair. No format changes.

**Tests.** `tests/cluster/test_lost_moves.py`.
