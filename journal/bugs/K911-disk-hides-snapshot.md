# K911: A disk of another pair hides a snapshot

Found by a model tester. With no fault, `disk create a@s --pair 1` succeeded beside the snapshot `a@s` of pair 0, in either order, and so did a rename of a disk with snapshots. The export then returned the other disk.

**Cause.** Snapshots searched only their own pair, without a lock, and a rename ignored the new names of its snapshots.

**Fix.** Every change that adds a name calls `NameClaims::claim_names()`; see [the design](../name-claims.md). A disk of release 0.3.0 that hides a snapshot still opens, and `check` reports it.

**Tests.** `test_disk_and_snapshot_in_different_pairs_cannot_share_a_name`, `SnapshotTest.ARenameDoesNotHideASnapshotBehindADisk` and `NameSearch.ExactlyOneOfAConcurrentDiskAndSnapshotGetsAName`.

**Cost.** A snapshot's creation takes one more lock and one heartbeat, and with several pairs one lookup. It fails while a pair that may have any name is down, as a disk's creation does.
