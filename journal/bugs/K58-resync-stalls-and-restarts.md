# K58: A resync stalls saved writes on a busy link, and starts again when it is interrupted

Found by the testers of an earlier release, all models.

**How it showed.** With the link between the targets 70% used, saved writes took up to a minute after a target's restart. A copy that was interrupted every few seconds never ended.

**Cause.** All shards copied at once and forwarded their writes in one direction of the link, which could not carry them; at 64 MiB of backlog their commits waited.
The cursor existed only in the session.

**Fix.** The source sends its cursor in the stream of the copy, and the joiner stores it in the shard's state, so it is exactly as durable as the blocks before it, also on an old disk.
A later session continues from it if its position is in the source's log and no override followed. `models/resync.pml` has the cursor, and refutes one that overtakes its data.

A resync whose joiner lags rewinds its cursor and stops forwarding. Such shards continue one at a time, first those whose fail-back frees the link (`backlog_limiter.h`).

Commits still wait in one case: the joiner cannot follow a single shard that has its turn. Either the writes slow down then or the copy never ends, and
they would slow down as much once the joiner is in sync. The backlog is limited to what the joiner writes in half of `target_timeout`.

A shard keeps its turn until its fail-back, so that the next copy does not compete with the drain of its log. A hand-over still needs that log
to commit within `target_timeout`, so it can fail for as long as the in-sync shards alone overload the link.

**Measured.** One run of each script, on a shared machine. `recovery_on_busy_link.py`: redundant within 60 s, and the longest saved write in any 10 s after the restart took 0.1 s.
`resync_keeps_progress.py`: 8 s.

**Cost.** `ShardState` has a new field (store format 3), and the protocol between the targets changes. A joiner writes its state every 350 ms. Lagging shards copy in
series. A restart of the joiner still repeats the copy of the metadata shard.

**Tests.** `ResyncSafety.KeepsItsProgress*`, `MetadataResync.ACopyKeepsItsProgressWhenTheLinkBreaks`, `LaggingResync.*` and `InterruptedResync.*` in `replication_test`.

**A drain on an overloaded link** never ended, because each hand-over waited for the log to commit, and gave up after `target_timeout`. That wait only keeps the old
primary in sync: the peer has every committed record, as at a failover. A drain ends with the exclusion anyway, so a drained primary now requests the hand-over when the timeout
expires, if the link works and the peer is in sync for every shard. The hosts resend the rest. `test_drain_succeeds_on_an_overloaded_link` fails without the fix.

**What remains** needs a link that carries less than one shard's writes. `tests/known_bugs/test_slow_links.py` shows both cases. Two attempts, one run each on real processes:

| Attempt | Load | Without it | With it |
|---|---|---|---|
| A lagging resync always suspends its copy, and never delays a commit | Saved writes of 1 MiB, up to four a second, on a link of 2 MiB/s | Redundant after 29 s; the longest write took 1.4 s | Not redundant after 90 s; the longest write took 0.02 s |
| A hand-over pauses until its log has committed | 8 MiB in flight, on a link of 1.5 MiB/s | The shard stays; each try stops the reads for 0.7 s | The shard moves; another host's read took 5.2 s |

Neither was kept. The joiner needs every write, so either the writes slow down to the link's rate or the pair never becomes redundant. The longer pause stops all reads and lock grants for
a time that grows with the backlog, only to balance the load. A fail-back cannot skip the commit as a drain does, because that excludes a healthy target.

**Closed.** [resync-under-load](../resync-under-load.md#a-link-below-the-lowest-grant) has the last two fixes. One expected failure required that no write slows down on a link that is slower than the writer.
That excludes a resync that ends, as the first attempt shows, so `test_resync_and_fail_back_end_on_a_full_link` replaces it.
