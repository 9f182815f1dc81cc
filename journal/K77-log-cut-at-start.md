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

**Reads that return zeros.** Since [K23](K23-damaged-last-batch.md), such a log lacks its end marker. It counts as torn, and if it lacks a known position, it is read again for 5 s
(`EndMarkerTest.ReadOfZerosDoesNotCutKnownRecords`). Then it opens as an old copy, and the cut is permanent. Refusing it for good was built and tried: a snapshot from the middle of a
write has the same bytes, and a store that stays closed reports no position. In 5 of 1,000 simulator seeds, such as 114, the operator then forced the peer's still older log.

**Tests.** `LogEndFault.*`: with the earlier code, 3 or 4 of the 4 seeds of each of the four forms fail. `StoreTest.ReadErrorsDoNotShortenTheLog` runs
without a known position again. The four scripts pass.
