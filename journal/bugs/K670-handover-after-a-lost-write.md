# K670: A handover succeeds after a plain source, or that of a shared disk, has lost a write

Found by a model in the [review of attachments](../review-attachments.md).

**How it shows.** The source's host acknowledges an unflushed write and is killed. `handover` succeeds, and the successor reads the older data.

**Cause.** The header records a clean detach only for an owner. For other sources, a clean exit and a crash both just end a claim.

**Open; no fix was tried.** A test for a fence of the source's host would also fail a healthy guest whose source had exited cleanly before. A fix needs a stored record of the source's clean end.

**Test.** `test_handover_fails_after_the_source_has_lost_a_write` of `tests/known_bugs/test_attachment_limits.py`, an expected failure.
