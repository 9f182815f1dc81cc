# K1730: A failed migration's destination on 0.3.0 can get a shared disk (open)

- **Found by** a model, during the fix of [K1663](K1663-second-successor-on-an-old-host.md).
- **Symptom.** As K1663, if the failed destination runs 0.3.0 too. By reading, also if its host is stopped cleanly from before the second attach until after the handover.
- **Cause.** Only the failed destination's host sees both entries. After the second destination's handover, the header equals that of a single migration.
- **Attempt.** The fix of K1663 does not run on that host. The source's host could invalidate the earlier entry when it sees both, but the second destination's handover can precede that update, and a source of 0.3.0 would not do it. It was not built.
- **Remedy.** An upgrade step: detach the destination of each failed migration before the next one.
- **Test.** `test_first_successor_on_an_old_host_cannot_write`, an expected failure in `make upgrade-test`.
