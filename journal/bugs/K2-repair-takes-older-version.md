# K2: A repair takes an older version, or a deleted disk's block, from the peer

Found by the store, replication and power testers, all models.

**How it showed.** Pages that end with their own CRC32C, as ext4's metadata does, all have one CRC32C. When
such a block was corrupt or unreadable on the primary, the repair installed whatever the peer had there: an
older version, or the block of a deleted disk. This happened with a peer that was behind, and with an in-sync
peer whose commit mark lagged by one tick. `scrub` and `check` passed afterwards.

**Cause.** `BlockRepairer` took an equal checksum as proof of an equal version.

**Fix.** `block_versions.h` proves the version from log positions. `FetchBlocks` carries the sender's committed
position, and the answer carries the peer's, with the blocks that the peer has changed since their last common record.
A copy is accepted if neither side has changed the block since then. The store's change tracking is a superset, so
that proof can fail forever in a busy extent. A second, exact proof covers in-sync peers: the read watches the records
that are appended while it runs, and waits until the peer has committed the position at which it began.

The change floor now follows every commit instead of every tick. Otherwise the blocks that were written in the last
100 ms before an exclusion, or at any time in an extent that never paused for a tick, counted as changed after it, and
the returning peer's intact copy could not be used.

**Cost.** The protocol between the targets changes. A repair of a block that was just written waits up to one tick for
the peer's commit mark. A restart recovers the change tracking with the floor of a checkpoint. So if the peer is out of sync,
this target has restarted, and the extent was written both shortly before and after the exclusion, the peer's copy of a block from
before it may have no proof, and the read fails where the checksum used to be trusted.

**Tests.** `BlockVersion.*` and `BlockVersionUnderLoad.*` in `replication_test`. Every block of that program's oracle now ends with its own CRC32C.
