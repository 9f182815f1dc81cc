# K73: A store that bad sectors make unusable was never replaced

Found by the store tester, a model.

**Symptom.** With one root damaged and the other unreadable, the target waited, although the manual said that it is resynced.

**Cause and decision.** The wait is right, and the manual was wrong: read errors can end, and no automatic path may overwrite what it could not read (K77). The manual now says that such a
store is read again and never formatted, and that the operator replaces the disk. The tester's script expects the replacement, so it still fails.
`StoreReplacement.NeedsNoOperatorAfterBadSectorsInBothRoots` is the expected failure.

## A damaged store after a power cut of all machines

**Symptom.** With half of one store lost, the intact in-sync peer served nothing, although the manual said that starting it suffices.

**Cause and decision.** This wait is right too. After a reboot the peer has no proof that its disk is current, and the monitors' floor lags by up to 5 s. A blank store holds
nothing that could contradict the peer, so waiting for it gains nothing, and the peer serves once it reaches the floor. A damaged store can still hold the only copy of the commits that
an old disk of the peer lacks, and `force` may salvage them. If the peer served, that store would be formatted. Only the operator knows whether the peer's disk is an old
copy, and says so by moving the damaged store aside, which keeps its bytes. The manual and `status` now name that step. The script `damaged_after_power_cut.py` expects the
peer to serve without it, so it still fails; with the step added, the reviewer, a model, saw the volume become redundant.
`StoreReplacement.NeedsNoOperatorAfterAPowerCutOfBothTargets` is the expected failure.

## Reads beside a corrupt block

**Symptom.** With the peer down, each sequential read of another block of the extent took over 50 ms.

**Cause.** Each miss started a read-ahead that included the corrupt block, waited for its four attempts, and was then dropped.

**Fix.** A host remembers the last 64 extents of a shard whose read-ahead failed, and starts none there. The first such read still waits.

**Cost.** Those extents have no read-ahead, even once they are repaired. The later [prefetch](../host-data-path.md) needs no such list,
because a stream requests each piece once.

**Test.** `test_corrupt_block_is_not_read_again_for_each_other_block`.
