# K340: A store with a damaged log was never replaced if both headers of a segment were damaged too

Found by the simulator, with seed 4065924 at 7a814bc.

**Symptom.** After 50 flipped bits, a target read its store again for good, and stayed out of sync although its peer served every shard.

**Cause.** Since the fix of [K220](K220-misread-segment-headers.md), two segment headers with flipped bits count as a possible misread. That error took precedence
over the damage in the middle of the log, and a store that may have been misread is never formatted.

**Fix.** If the log is still damaged after 5 s of attempts, the store counts as damaged, as it does at once without those headers. It is then replaced
once the peer serves every shard. A store with read errors is kept as before.

**Cost.** None.

**Test.** `LogEndFault.DamagedLogIsReplacedAlsoIfBothHeadersOfASegmentAreDamaged` fails without the fix. The seed passes at 7a814bc with this change alone.
