# Quotas in the replicated log (I18)

## Problem

Quotas lived in memory. After a restart a target did not know what it had promised, and each race that
followed had received a rule of its own: three freeze conditions, and retained, estimated, inherited
and withdrawn quotas ([bugs-replication](bugs/replication.md)). Two races were still open, and nothing
checked a write against the quota. An overcommitted log waited for ever, with the discards behind it.

Each of these was reproduced at a6518d9:

| Case | Result at a6518d9 |
|---|---|
| Power cut of both targets | A quota of 1,000 blocks became 0. |
| A store of 32 MiB with 7,032 live blocks and a capacity of 6,019 | No discard became durable, in three restarts. |
| A joiner of 8 MiB beside a store of 32 MiB | It joined the small shards, and their writes failed with `ENOSPC`. |
| A full pair, with 3 MiB discarded and 3 MiB written while one target was down | 8 MiB were copied if the new data was in lower extents, and 13 MiB if it was in another shard. |
| A quota that rises every 10 ms, and a joiner 200 ms away | The resync did not end while the quota rose. |
| A full pair, cut for 400 ms during overwrites of all shards | No write completed again. |
| A full pair, with one disk stalled during such overwrites | The same. |

The last two were not known. They follow from the manual's sentence that uncommitted overwrites occupy
the spare tenth.

## Agreeing on a raise

A backup cannot refuse a record of the log, and two primaries on different targets can ask for the
same free space at once.

| Option | Judgement |
|---|---|
| Ask the backup in a message, and then log the answer | A backup that restarts in between forgets its promise. That is the old race. |
| One record; the usable part is the limit in the latest acknowledgements | Safe, but a new primary cannot tell a granted quota from an undecided one. The undecided ones can exceed a store, and then block a resync until every host has reclaimed. |
| Two records: reserve, then grant what every store had left | Chosen. The state says what was granted, and any primary can finish the request. |

A raise now takes two commits instead of one round trip. It starts while half of the headroom is left,
so only the last few hundred blocks of a store wait for it. The simulator writes about 220 quota
records in a run of 30 s. Reading the unassigned space no longer takes a mutex. No benchmark was run.

## The one rule that stays

A raise still needs a target that is in sync for every shard ([space-limits](space-limits.md)). Without
it, 82 of 100,000 seeds had needed a deletion before they became redundant. It is now a function of the
view alone, because an excluded replica keeps its reservation until its resync starts.

## Joiners

| Option | Judgement |
|---|---|
| Admit a joiner only if all shards fit | Needs the sum of quotas across threads, and a second rule for a source that grows afterwards. |
| A joiner refuses any quota that it cannot reserve, and leaves that shard | Chosen: one rule for the copy, its end, and shards that are already in sync. |

A joiner used to drop its copy when it ran out of space. The source now sends all discards first, so a
joiner of equal size only has to wait for the discards of the other shards.

## An overcommitted store

Such a store has no free segment beyond the reserves, and no garbage. The checkpoint budget assumes
that every block is alone in its extent, so most of it is unused; the log may borrow half of that. The
loan cannot end with the overcommitment, because scattered discards free no segment until compaction
has run, and compaction needs one. It ends when compaction has reached its target, and a restart
recognizes it by the free segments. It is not offered to other stores, whose checkpoints may need the
whole budget.

## Logs that wait for each other

Each primary had filled its store with overwrites that the other had no room for. Both reported a disk
stall, and a common stall excludes nobody.

| Option | Judgement |
|---|---|
| Limit each shard's uncommitted overwrites | A limit must admit one record of 1 MiB a shard, which still fills a small store. It also adds a wait to the write path. |
| Report the wait as what it is, and exclude the backup if both stores are filled | Chosen. It costs `target_timeout` and a short resync, and only when the writes in flight exceed a tenth of the store. |

Wrong guess: the first test used two clients and passed at a6518d9. Each client had only 4 MiB in flight.

## ENOSPC

Freed space now reaches another shard after a commit, not after a message. A write that arrived when the
store had been full for 300 ms used to fail at once, and would have overtaken that commit. Each write
now counts its own refusals, and each refusal includes a commit, so a slow disk or a failing backup
prolongs the wait instead of failing the write.

A refused raise was at first repeated at the next tick. The idle shards lower their quotas in the same
tick, so it came one commit too early. The test of a paused host's credit then failed for 7 of 60
scenario seeds. Repeating it after 10 ms left 6 of 100, where the writer had just missed a tick. With
idle shards also adjusting their quotas between ticks, none of 200 fails.
