# K77: A start cut a log that it could not read

Found by the power tester, a model, in four forms.

**Symptom.** Read errors for 2 s at a target's start, or one misread bit in the last batch's header, reverted up to 5 s of saved
writes, or left a wait that only `force` ended. The stored bytes were intact.

**Cause.** The start checkpoint makes the recovered end of the log permanent. Recovery accepted that end if it reached the "known"
position, which is only a lower bound:

1. After a reboot it was the monitors' floor, which lags by 5 s with two copies.
2. For an excluded target it was 0.
3. Without an I/O error it was not compared at all.
4. An outdated marker took precedence over the floor.

**Fix.** The opener reports the higher of marker and floor, and whether that position is exact: a marker of the current generation, or the
floor of the only in-sync target. An end is in doubt if a block that can hold the next batch is unreadable, or holds a header with flipped
bits, which no torn write leaves. Such an end is accepted only if the log reaches exact positions. Otherwise the store stays closed and
unchanged, and is read again. From 5 s on, a peer that serves, or an in-sync peer that has opened its own store, also ends the doubt. Without
that rule one bad sector would have needed `force` after a power cut, because the peer waits for this target.
([K123](K123-bad-sector-blocks-cold-start.md) has narrowed that rule.) A batch that was visibly
started and has a known position is never dropped.

**Cost.** A damaged end of the log delays the start by 5 s. If both targets have one after a reboot, the volume waits for `force`. A target with a torn
batch now needs the monitors' view to open its store, even if it has markers.

**Tests.** `LogEndFault.*`: with the earlier code, 3 or 4 of the 4 seeds of each of the four forms fail. `StoreTest.ReadErrorsDoNotShortenTheLog` runs
without a known position again. The four scripts pass.

## Reads that return zeros

Since [K23](K23-damaged-last-batch.md), such a log lacks its end marker. If it also lacks a known position, it is either misread, or an old copy from the middle of a write. Both have the same bytes.

| Option | Result |
|---|---|
| Read it again for 5 s, and then open it as an old copy | The first fix. A longer fault still cut the log for good |
| Open it, but write nothing until its next record | Not built. Any shard of the store that resumes would make the cut permanent |
| Keep it closed, with no other change | A closed store reports no position, so the simulated operator forced the peer's still older log in 3 to 5 of 1,000 seeds |
| **Keep it closed until `force`, which compares the logs after it has opened the store** | Chosen |

**Fix.** The store stays closed and unchanged, and is read again, until it has the position, a peer has it, or the operator forces this target. If `force` has opened a store and
the running peer then has the newer log of a waiting shard, it stops, so that the operator can choose. The simulated operator opens such a store first, as the command does.

**Cost.** An old copy that was made during a write shows its positions only after a first `force`. Forcing the peer before that discards all of its data, as for any unreadable store.

**What remains.** Most zeros that hide only records without a known position look like an ordinary torn write, after which the store must open. That needs a reboot of the target within
5 s of those commits, and the loss of the peer's copy. The log is reported as torn, so the volume waits for `force` unless the hosts confirm it; see K23.
That holds only if the peer is blank or known to be old. Otherwise the loss is silent: [K450](K450-zeros-at-both-log-ends.md).
`test_last_commit_returns_after_reads_of_zeros` in `tests/known_bugs` shows it.

**Tests.** `test_end_of_the_log_returns_after_reads_of_zeros` and `test_force_stops_if_the_opened_log_is_older_than_the_peers` fail without the fix.

**Review of the simulator's change (model-labelled): kept.** The operator's first step is the cost of the fix, and no check of data changed. The recovery phase still fails if that step alone ends the wait.
But `restore_old_sole_copy` also put the current disk back for a closed store beside an in-sync peer, which could hide a wait like [K502](K502-wait-for-a-torn-old-copy.md)'s. It does so only for the sole in-sync copy again.

## Closed in 0.3.0

The log has no sector of zeros, so zeros are a read error; see [store-zeros](../store-zeros.md).
`test_last_commit_returns_after_reads_of_zeros_with_a_blank_peer` replaces the expected failure.
