# K271: The simulator's checker allowed no write to fail for an unavailable metadata block

Found by the simulator (seed 2001802 at commit 6c5727e).

**How it showed.** Half of the reads of both targets failed. A write of a whole block got an error, a later request of that client succeeded, and the checker reported P7.

**Cause.** The checker was wrong. The write needed a metadata block that neither target could read, and such a request [fails](../rules/repair.md#unavailable-blocks) without
making its client stale. The checker excused only requests that read data.

**Fix.** It also excuses a write, but only during a fault in which a target has reported an unavailable metadata block. The faults and the workload are unchanged.

**Test.** `Checkers.UnavailableMetadataJustifiesTheFailureOfAWholeBlockWriteButOfNoFlush`, and that seed.
