# K415: Misreads of the only current copy destroyed saved data

Found by a core tester, a model, in three forms: K415, K416 and K417.

**How it showed.** One target returned flipped bits for 3 to 4 s, with intact stored bytes, while its peer answered but was not in sync.

- K415: a host's fence replaced the metadata of all its open disks with lost marks.
- K416: a resync copied the blocks as lost, and `status` reported redundancy.
- K417: after that, the reverse resync overwrote the last intact copy. Each resync of an idle shard also copied the changes of earlier outages again.

**Cause.** A block counted as corrupt after four reads in 0.3 s, once the peer had answered, even if the peer had no copy of that version. The change floor rose only at a commit.

**Fix.** A mismatch is corruption only if the peer has the same version and cannot provide it either. Otherwise the block is unavailable, as with an I/O error. The change floor
also rises at ticks and keepalives.

**Cost.** A block that is really damaged on the only current copy now stops a resync, or a fence that needs it, until `check --repair --allow-degraded`. `status` says so.
Seven tests of such damage gained that step.

**Both targets (K436).** A second tester showed the same loss with both in-sync targets misreading. The store now remembers a checksum of a block's wrong bytes, and the block is
unavailable while they change from read to read. If both disks return the same wrong bytes in each attempt, no read can tell that from damage, and the block counts as corrupt.
No number of reads settles that, so a replay no longer writes damage marks by itself: it repeats until the block is readable or `check --repair` gives it up. That order covers only the next attempt
of a fence that already waits, so it needs no expiry. The cost is that real damage on both targets holds that fence, and whatever waits for the host's locks, until the operator acts.
Making every double mismatch unavailable was not built: a host would then not start without the superblock, which it can derive. `tests/cluster/test_equal_misreads.py` has both outcomes.

**With `min_copies = 2` (K441).** That tester also found that such a wait for a metadata block had no end, as it had none after an I/O error: the repair needed the second copy that waited for it.
The command now first lets the resync copy those blocks as lost, and `status` names the wait (`test_repair_ends_the_wait_for_damaged_metadata_with_two_required_copies`).

**Tests.** `BlockVersion.MisreadOfTheOnlyCopyIsNotCorruption`, `BlockVersion.WrongBytesThatChangeAreNotCorruption`, `BlockVersion.ResyncOfAnIdleShardCopiesOnlyTheChangesOfItsOutage`.
