# Replication

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

Each shard has one replicated log. Its primary gives every record a position, `EPOCH/LSN`, writes
it to its own store and ships it to the backup at the same time. A record is **committed** once it
is durable on every in-sync target, and, if there is only one, once the [monitors have its
position](membership.md#the-floor). Only committed records are acknowledged or readable.

The code is in `src/target/replication/`; `replica.h` is the entry point.

## Roles

| Role in `status` | Meaning |
|---|---|
| `primary` | The view names this process. It has committed its whole log and serves hosts. |
| `backup` | In sync, and its disk is proven current. The monitors may promote it. |
| `resyncing` | Not in sync, and copying from the primary. It is never promoted. |
| `waiting` | Anything else. `waiting_reason` says for what. |

Every restart or change of a primary starts a new shard epoch. A backup accepts a session only from
the process that the view names, and closes it when it adopts a newer epoch.

## Failure detection

A target asks the monitors to exclude its peer, and continues alone only once they have.

| The peer | Exclusion is requested |
|---|---|
| resets the link and refuses one reconnect | at once |
| has no usable store, or a log that cannot be continued | at once |
| is not in sync for every shard, and [refuses a quota](#quotas) | at once |
| sends nothing | after `target_timeout` |
| is a backup whose log, like this target's, waits for the space that uncommitted records occupy | after `target_timeout` |
| is a backup and completes no disk write, while this target does | after `target_timeout` |
| is a backup and completes disk writes, but none of its log (it waits for compaction) | after 10 times `target_timeout` |
| is a backup and answers, but receives none of the records that are sent to it | after 10 times `target_timeout` |
| is marked as [slow](#slow-targets) in the view | at once, unless `min_copies` is 2, or this target is drained or not in sync for every shard |

The timeouts do not count the pauses of this target's thread. They start again when its lease lapsed, and those for a backup's disk, log and records
also when its own disk stalled. A fault that hits both targets therefore normally excludes neither.
The monitors themselves replace a primary whose disk stalls.

A backlog excludes nobody. A backup answers every 100 ms while records arrive, even if none is durable
yet, and a write of its log counts as progress for every shard whose records wait in that log. When
a commit takes three times `target_timeout`, the primary's `waiting_reason` names the target that it waits for.

### Slow targets

The monitors compare the two targets, and mark one as slow once a row has held for `target_timeout`. The thresholds are proportional to that key.
With the default and a continuous load, the exclusion follows within 3 s.

| `slow_part` | The slow target | Its peer |
|---|---|---|
| `disk` | In 12 of the last 16 ticks with writes, those of its log took over 17.5 ms, and over twice the delay of their thread itself | Took a tenth of that time in 14 of 16 |
| `link` | In the last 2.1 s, at least four probes between the targets took over 50 ms each, and 0.9 s together | Gets the monitors' answers in a tenth of that time. If both do, the same one is kept as after a cut |
| `reads` | Cannot read its superblocks | Can read its own |

A slowdown of both targets fails the second condition, and excludes neither. The probes have their own connection and run on the heartbeat thread.
`status`, the events `slow` and `recovered`, the metric `fencevol_cluster_target_slow` and its alert name the part, also with `min_copies = 2`.

The resync of a marked target follows the writes, which keeps it measured, but delays none and does not end. The mark is cleared
after 10.5 s below half of the thresholds, 1.4 s after reads succeed again, or at once if the peer's store fails. Each relapse within 5.6 min doubles that time, up to 5.6 min.
A target also names its own disk in `waiting_reason` after 3 times `target_timeout` of writes over a quarter of that.

Slow reads alone exclude nobody. A primary whose reads take over a quarter of `target_timeout` on average, throughout 20 times `target_timeout`,
hands its shard to a peer that is in sync for every shard, and stays in sync. It then repeats its last read, and takes no shard back until none has
been slow for 40 times `target_timeout`, unless the peer fails, stops, is drained or resyncs. Its `waiting_reason` says so.

## Restarts and old disks

A disk cannot vouch for itself. A restarted target needs one of these proofs for each shard:

| Proof | Applies to |
|---|---|
| Its log contains the position in its marker | A restart of the process, unless another machine has been this target since |
| Its log is at least as long as that of a proven in-sync peer | A reboot of one target |
| Every in-sync target has reported, and its log is the longest | A power cut |
| Its log reaches the monitors' [floor](membership.md#the-floor) | A reboot of the only target that has the data, or beside an old copy |

The marker is `shard-N.marker` in the node's `runtime_directory`, which is memory-backed. A proven
process updates it before each acknowledgement and commit. It holds a magic number, a version, the
cluster id, a position, the target's [generation](membership.md#generations) and a checksum, in two slots that one atomic store selects between.

If the logs of two restarted targets differ, the one that is ahead excludes the other and resyncs
it. It first reads the records that its peer lacks, or all of its uncommitted ones if the peer does not answer. Otherwise a damaged record
would replace the peer's saved block. If one is damaged or unreadable:

| The peer | The target |
|---|---|
| is proven, so those records were never acknowledged | drops them. Otherwise an in-sync target never truncates its log |
| has no store, or is an old copy by a floor, marker or commit mark | keeps them, and the block reads as corrupt |
| does not answer, or has no proof after a reboot | waits, and reads the record again. A lasting fault needs the peer, or [`force`](../../docs/guide/disaster-recovery.md#force-a-node) |

Two further rules apply. A restarted target acts only on a view that a majority of the monitors has
confirmed as the newest. And while one in-sync shard of a disk is an old copy, no other shard of
that disk continues alone, so that the current disk can still be put back.

[Failures](../../docs/guide/troubleshooting.md#a-node-waits) lists each `waiting_reason` and its remedy. After an
[override](membership.md#overrides), the other target is copied in full.

A store of another cluster or target is never changed: the process exits with an error.

## Resync

1. The primary finds the last common position, the base. The joiner truncates its log to it. It drops
   its whole log only after an override, or if its committed records diverge, and keeps its blocks until the copy
   replaces them. The primary then first reads every block that they share, and repairs it from the joiner if necessary.
   It waits for a block that neither target can read, until `check --repair --allow-degraded`. The copy then waits for
   that block too, so repeat the command when `status` asks for it.
2. A cursor passes twice over the extents that changed after the base. It sends their discards, and
   then their changed blocks, so a joiner never needs more space than its source. If the primary no longer tracks
   those discards, or there is no base, it compares the joiner's list of mapped blocks with its own. Discards that commit
   meanwhile are forwarded, and so are writes behind the cursor. Only committed data is sent.
   [Stamps](overrides.md#mechanism) precede the data. The metadata shard is staged, and keeps its old blocks until step 3;
   a store without room for both collects a full copy in memory, and saves it in `data_directory` until it has
   replaced the old one. If that file cannot be written, the resync fails and is retried.
3. The joiner installs the fence table, the resend results and the quota, which moves its position for
   the first time.
4. The primary starts to wait for the joiner's acknowledgements. Once they reach every floor that it has
   requested, it asks the monitors to add the joiner to the in-sync set.
5. Each shard that prefers the joiner is handed back: the primary pauses writes, commits its log,
   and asks for a new epoch. That needs a joiner that has opened a connection to the primary itself. The pause ends
   if the log does not commit, or the monitors do not answer, within `target_timeout`, and the next hand-over waits at least as long.

| During the copy | Result |
|---|---|
| The link breaks, or either target restarts | The copy continues from the cursor, which the joiner stores every half `target_timeout`. Of the extents that it had passed, only those that have changed since are sent again. Of a changed extent, the blocks that the joiner lacks are sent too. A restart of the joiner repeats the copy of the metadata shard |
| A block has an I/O error on the source, or fails its checksum there and the joiner lacks that version | The other blocks are copied, and the resync then waits until that block is readable or overwritten. `status` names its extent. After `check --repair --allow-degraded`, the data blocks that it waits for, and with `min_copies = 2` also the metadata blocks, are copied as corrupt; the source keeps its own |
| A block is corrupt on both, or is recorded as lost on the source | It is copied as corrupt, never as zeros. A read or scrub repairs it if the source's copy is intact again. While only the source keeps its stored bytes, `check` says that the replicas differ; overwriting the block also ends that |
| The joiner can read neither a stamp block nor its mirror | The copy waits, and the read is repeated for 30 s, or 2 s if it returns the same wrong bytes. If neither is intact by then, the stamps are [lost](overrides.md#limits) on the joiner until the copy ends |
| The link or the joiner's disk is full | The primary lowers the [rate that it grants](locks.md#fair-scheduling) to each disk, until the joiner makes a message durable within 1.5 times its unloaded delay plus 10 ms. The busiest disks wait, and no commit does |
| The joiner lags behind the forwarded writes even at the lowest grant | The copy is suspended, and commits continue without it. Such shards continue one at a time, first those that prefer the joiner |
| The joiner cannot follow even that one shard | The shard commits at the joiner's rate, as it will once in sync. Otherwise the copy would never end |

| Limit | Value |
|---|---|
| Copied data in flight, per shard | 512 KiB, or down to 64 KiB at a lower grant; 64 KiB while the shard commits more than 8 MB/s |
| Least rate of the copy | Twice the bytes of the shard's new blocks, plus half of its overwrites, with up to 32 MiB in flight. No writer can therefore outrun it |
| Forwarded data in flight, per shard | Half of what the joiner wrote in the last `target_timeout`, from 1 to 64 MiB. The joiner lags once it exceeds that for `target_timeout`, or exceeds 64 MiB |
| Time for which a joiner that writes nothing delays commits | `target_timeout` |
| Pause after an interrupted resync | 0.25 s, doubling to 8 s while it makes no progress; it ends when any shard gains an in-sync target |
| Stable time before a fail-back | 1 s, doubling to 16 s with each attempt within 60 s of the last |
| Time between two fail-backs of one target | 0.5 s |

`resync_remaining_bytes` is an upper estimate: it counts every live block as changed.

## Quotas

A shard's quota is its share of each store. It is set by records of the shard's log, so it survives
restarts, and a resync copies it. The primary keeps it ahead of the used space by 1/16 of the
unassigned space, and raises it when half of that is used.

| Change | Records | Each store |
|---|---|---|
| Raise | The first reserves the space. The second grants as much of it as every in-sync store had left when it acknowledged the first. | sets the space aside when it appends the first |
| Lowering | One | frees the space when it commits |

A raise needs one in-sync target that is in sync for every shard, because only such a target knows all
quotas. The sole copies on two targets therefore always fit into one store, except after an override.
Deleting a disk or growing a store then lets the resyncs complete.

A target that is not yet in sync for every shard never limits a quota:

| It lacks space for | Result |
|---|---|
| a shard that it is copying | The resync ends, and is retried. `status` shows the capacity that is missing for all such shards. It calls the store full unless their resyncs will free that space. |
| a raise, as a backup | It is excluded from that shard. |
| a raise, as a primary | It hands the shard over, and is then excluded. |

If its store is smaller but can hold the data, the primaries derive their unused quota and the hosts' credit from that store.
Once it is in sync for every shard, the smaller store is the limit.

## min_copies

While a shard has fewer in-sync targets than `min_copies`, its store still commits, so that a resync
has something to copy. The position that the shard's service sees stands still, and with it every
acknowledgement, every lock hand-off that needs a write, and every fence. Direct reads of such a write
wait too. A primary that starts alone cannot tell which of its recovered records have one copy, so it
also withholds the blocks of the unanswered direct writes that the hosts list in their reclaims.

No quota of such a shard grows, and the smaller store limits the other shards' also while it resyncs. Otherwise the
writes that wait could outgrow the target that they wait for.

## Drain

A drained target is the preferred primary of no shard, so the fail-back moves its shards away. Once it
has none, the primaries request its exclusion, and do not resync it until the flag is cleared. It can
still be promoted before that, if its peer fails. A log that does not commit within `target_timeout` is handed over
all the same, and the hosts resend its uncommitted records.

## Clean stop

A stopping target hands its shards to an in-sync peer, or only commits its log if the peer stops
too. It exits after at most 2 s, unless it is in sync with a
[deleted store](store.md#a-store-that-disappears). It requests no exclusion, so targets that stop together both
remain in sync.

## Repair and scrub

A block that fails its checksum, or cannot be read, is fetched from the peer, returned and rewritten.
A copy is accepted if it has the block's keyed checksum. A lost block has none, and the CRC32C of an older store does not
identify a version, so for those the log positions must prove that the peer has the same one:

| Proof | Applies to |
|---|---|
| Neither target has changed the block since the last committed record that they share | Any peer |
| The peer has committed a position that this log reached during the read, and no record has changed the block since the read began | An in-sync peer. The read waits for its commit mark |

The read waits for an in-sync peer that does not answer until that peer is excluded. If it obtains no copy
in four attempts, it fails:

| Result | Condition |
|---|---|
| Unavailable | A copy may exist: a target has an I/O error, does not answer, cannot open its store, or has the block from an unfinished resync |
| Corrupt | Both targets have answered, and neither has an intact copy of that version |

Every in-sync replica is scrubbed in the background, at no more than 100 reads or 9 MiB per second
per shard, with a pause of `target.scrub_interval` before each pass. A restart begins a new pass.
`fencevol scrub` runs at full speed while a log is idle, and reads a tenth of the time while it is in use.

`fencevol check` compares the replicas under load. The primary and the backup each hash their block
checksums, fence table and resend results at the same committed position.

## Limits

- While each target is the only copy of a different shard, [no quota grows](#quotas),
  so writes of new blocks wait once the quota is used up.
- A fail-back moves a shard only if its log commits within `target_timeout`. While the link between
  the targets is saturated, every attempt can fail, and one direction keeps carrying all writes.
- A sector that stays unreadable on the only in-sync target keeps the peer out of that shard until the block is overwritten, trimmed or given up.
- A target without a usable store is formatted only when another target serves all of its shards. A damaged store must also have shown the same damage for 5 s, and the other target must still serve after that.
  That target also first reads all of its own blocks, because a store that is only misread may have the last intact copy of one. It rewrites a corrupt block that is in its cache. If another block is corrupt or unreadable, the format, and thus the resync of every shard, waits
  until the block is readable or overwritten, the store opens or is moved aside, or `check --repair --allow-degraded` gives the block up. The resync then waits for it again.

## Verification

| Command | Checks |
|---|---|
| `build/tests/replication_test` | Scripted and random faults on real stores and monitors, in the simulator. `FENCEVOL_FIRST_SEED` and `FENCEVOL_SEED_COUNT` select the seeds. |
| `models/check models/failover.pml` | Commit, exclusion, rejoin and old disks lose no committed record. |
| `models/check models/resync.pml` | The copy ends with equal blocks. |
| `models/check models/reclaim.pml` | A lock has one holder across failovers. |
