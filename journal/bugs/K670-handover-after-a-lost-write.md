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

## Plain sources that nothing identifies

Two histories remained. On a shared disk, `--from plain` recorded nothing, so a crash of the source's host went unnoticed.
And after a crash before `attach --from plain`, another plain client passed for the source, also one that had since become the writer.

**Fix.** The header lists each host that has had a plain client which could be a source, with its last such epoch (`PlainHostRecord`). The view has
each host's last fenced epoch. `--from plain` is refused unless every listed epoch still runs or has ended in a clean stop, and a shared disk's
handover repeats that test. A view may be out of date, so only a claim that lasts as long as the epoch shows that it runs. `--trust-source` removes the
fenced entries, and fails the pending migrations that depended on them. The cost is one commit for each disk and host epoch, at the first such open.

| Rejected option | Reason |
|---|---|
| Require that the last writer is still connected | A second VM that has written since the crash passes it, and an idle VM on an imported disk fails it |
| Remove a host's entry at its last close | Exact, but each close takes the header's exclusive lock, and can get a paused host fenced |
| Ask each host for its stale processes | A dead host cannot answer, and would block the migrations of all disks |
| Name the source's process | Exact, but libvirt runs no hook on the source of a migration |

The needless refusal that remains: the listed host's plain client had exited before the crash.

**Tests.** `tests/cluster/test_migration_sources.py`.
