# K220: Two misread headers of the last segment cut a log for good

Found by the second core tester, a model.

**Symptom.** For 3 s at a start, both headers of the last segment read with a flipped bit. The only in-sync target dropped that segment, and `force` then reverted its saved writes.

**Cause.** Only those headers named the segment, and it counted as doubtful only if both were unreadable.

**Fix.** The previous segment's [end marker](K23-damaged-last-batch.md) names it, and the parity restores its header. If that marker is bad too, or the log has none, headers with flipped bits raise the same doubt as unreadable ones.

**Cost.** That of K23.

**Test.** `EndMarkerTest.MisreadHeadersOfTheLastSegmentDoNotCutTheLog`.
