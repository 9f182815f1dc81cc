# K602: Below `min_copies`, the reads of a client that has not written wait

Found by a model that tested the operator's tools, at commit a0af5dc.

**How it showed.** With `min_copies = 2` and one target stopped, the 17th read of a single-writer disk waited, although the manual said that reads complete. It completes when the target is in sync again.

**Cause.** That read needs a [read barrier](../rules/disks.md#outdated-reads), which is a commit of the disk's header. The barrier revokes the writer's permission, so that its next write shows in the header.

**Open.** Two versions of `WriterPermit::commit_read_barrier` were built that skip the commit below `min_copies`. Each ran on a local cluster with an older writer on another host.
The reader completed 40 reads during the outage, and wrote after the resync.

| The barrier's revision | The older writer is idle | It overwrites a block that was read |
|---|---|---|
| The known revision of the header | Takeover accepted | Takeover accepted, so a client with outdated reads replaces saved data |
| 1, which every earlier grant has passed | `EIO` for a healthy client | `EIO` |

Both are worse than the wait, and were discarded. Comparing every read of the outage by content was not tried: it needs unbounded state, and the client registry's format has 16 entries.

**Test.** `test_client_that_has_not_written_reads_below_min_copies`, an expected failure.
