# K231: A temporary read error dropped saved records that an old peer lacked

Found by the storage tester of the log's end marker, a model. A regression from the fix of K219.

**How it showed.** After a power cut, one target returned with an old disk, and the other could not read one block for 3 s. A saved write reverted silently.

**Cause.** One failed read counted as damage, and the absence of a commit mark counted as proof that the records were never acknowledged.

**Fix.** A target drops a damaged tail only if the peer is proven, and so has every record that it acknowledged. Otherwise it waits, and reads the record again at each tick,
after an I/O error and after wrong bytes alike. `status` names the record and the remedy.

**Cost.** After a reboot of both targets, lasting damage in a record that the peer lacks needs `force`, also if it was never acknowledged. That replaces the silent revert that K219 had left.

**Tests.** `DamagedTail.IsReadAgainIfAnUnprovenPeerLacksIt` and `DamagedTail.IsDroppedIfAnUnprovenPeerIsForced` in `replication_test`. They and `IsDroppedIfAProvenPeerLacksIt` replace
`IsDroppedIfThePeerLacksIt`, which asserted the drop without a proof.
