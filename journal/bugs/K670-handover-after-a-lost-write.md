# K670: A handover succeeds after a plain source, or that of a shared disk, has lost a write

Found by a model in the [review of attachments](../review-attachments.md).

**How it shows.** The source's host acknowledges an unflushed write and is killed. `handover` succeeds, and the successor reads the older data.

**Cause.** The header records a clean detach only for an owner. For other sources, a clean exit and a crash both just end a claim.

**Fix.** The source records its clean end in the header before it releases its claim. The successor commits the writes on all hosts, and becomes stale if it finds neither that record nor the claim.

- A plain source: `has_source_writer` is set by the attach or by the source's next write grant, and cleared by the close of its last connection. `--from plain` is refused once the last writer and every other plain client are gone.
- A shared disk: `shared_migrations` lists each source and successor until the handover, or the clean end of either. A source adds its attachment id at a clean stop, so that its reservation is found. A second attach of its token erases the source, because the claim is keyed by the token.

**Options that were rejected without being built.**

| Option | Reason |
|---|---|
| Test for a fence of the source's host | It fails a healthy guest whose source had exited before |
| Commit every write of a source before its reply | It slows the source, permanently if the destination crashes |
| Record the close of every plain writer | It adds a commit to each close, also without a migration |
| List the last detached tokens of a shared disk | An idle successor outlives any bounded list |

The fix has no Spin model, and its cost was not measured. It adds a header update to the source's close and to a shared disk's handover.

**Still open.** `--from plain` on a shared disk: its plain writers are not recorded, so nothing identifies the source. By reading the code: if the source crashes before `attach --from plain`, another plain client of the disk can pass for it.

**Tests.** `tests/cluster/test_migration_sources.py`. The shared disk's plain source is an expected failure in `tests/known_bugs/test_attachment_limits.py`.
