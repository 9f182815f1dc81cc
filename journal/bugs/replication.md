# Bugs found in replication

A seed is valid only for the commit that is named with it.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `simulate --faults sequential --seed 7` at ca2a806 | EIO although the peer was healthy, with 10% of one target's reads failing | After a repair the block was read from the failing disk again | The verified copy from the peer is returned from memory |
| Spin, `models/failover.pml` | A committed record was replaced | A rebooted old disk adopted an obsolete view and acknowledged to the replaced primary | The first view is confirmed by a majority; see replication-disk-proof.md |
| Simulated scenario: the only in-sync target returns with an old disk | Neither the old nor the current disk could serve every shard | Unchanged shards continued on the old disk | `StaleShardSet` |
| `simulate --seed 663` at 5549be4 | A comparison of replicas was never answered | A hand-over destroyed the link with its pending request | The link fails its requests when it is destroyed |
| `simulate --seed 178` at 5549be4 | Two resyncs repeated without end | Each target held the only copy of a different shard, and together they exceeded one store | At first a documented limit; fixed later, see space-limits.md |
| The first fleet run | Targets excluded each other once the stores had been filled | Probably waiting for compaction, which counted as a disk stall. Links were also silent, which this does not explain | A stall now means that the disk completes no write; a busy backup gets ten timeouts |

## A scrub reported a repair that had no effect

- Symptom: seed 15957 at f65a234. After bit flips, a scrub reported every block repaired. The peer
  later lost its disk, and the resync found one block without a readable copy.
- Cause (from the log and the code; the seed does not carry over to the fix): a repair applies only
  if the block is still at the corrupt location when the repair becomes durable. Compaction had
  moved the corrupt block in between.
- Fix: the scrub reads each repaired block again, and repeats the repair. Applying a repair by
  checksum alone was rejected, because a client can overwrite a block with data of equal CRC32C.

## A resync refused data that its source held

- Symptom: 11 of 20,000 seeds at f65a234, such as 693 and 3893. With a full store, one target never
  returned to the in-sync set: "the store is full".
- Cause: metadata is never refused, so it can outgrow its reserve and take the source beyond its
  capacity. The joiner applied the capacity strictly.
- Fix: a resync does not limit the metadata shard, and does not count its excess against data shards.

## Two full sole copies between sequential faults (an error in the test)

- Symptom: a seed failed liveness after one fault. Each target was the only copy of some shards, and
  neither resync fitted.
- Judgement: the system follows its documented limit. It serves every shard, loses nothing and names
  the reason. To avoid the state, a sole copy would have to refuse writes for the sake of a peer whose
  use of space it cannot know during a partition. In a sample of 16 such runs, the live data alone
  exceeded one store in 15. In the other it fitted with a fifth to spare; the rest was presumably
  credit, which a primary recalls only when its own store is short. The original seed was not
  reproduced, because the code had changed.
- Fix: the wait between sequential faults accepts the same state as the recovery phase, and ends the
  faults. Both now also require that every shard is served. The cluster must still become healthy once
  the disks are deleted.
- The judgement was wrong: a sole copy need only wait, and only while no target is in sync for every
  shard. The system is fixed and the test is strict again (space-limits.md).

## A hand-over left the shard with one copy

- Symptom: `test_crash_during_fail_back[new_primary]` failed once on a loaded machine. 8 ms after the
  hand-over the new primary excluded the old one as behind; it was then killed, and the shard waited.
- Cause: the peer received the new view first and closed the replication connection. The old primary
  took that as a failed hand-over, resumed, and appended a record in the old epoch, so its log diverged.
  No data was at risk, so the simulator's checkers, which accept a resync, did not notice.
- Fix: once the hand-over is requested, a lost link ends it only after `target_timeout`. The monitors
  answer every request with a new revision, which ends it sooner.

## A hand-over to an old disk lost saved writes

- Symptom: in the audit's 100,000 seeds, seed 2033239 read a value that a saved write had replaced.
- Cause: a hand-over request named the process that the link had reached last. While a slow monitor
  left the request pending, the peer restarted with an old disk, the link reconnected, and the request
  then named the new process. The monitors made it the primary, and it excluded the current copy.
- Fix: the hand-over records the process when it starts, at which time the link has verified its log.
  The monitors refuse it for any other. No other request makes a peer the primary: in every other case
  a target proves its own disk. `add_peer` needs no such check, because a process that restarts in
  sync must prove its disk anyway.

## An old disk overwrote a running peer that knew better

- Symptom: seed 3057759 of the audit's second 100,000 seeds lost saved writes.
- Cause: a target became the only in-sync copy just as it lost power and received a disk that was
  50 ms old. Both hosts then restarted, and the monitors' floor was older still, so the disk passed the
  proof by hosts. The excluded peer was running and had committed 36 more records, but nobody asked it.
- Fix: the proof also compares the committed position of every other replica. The shard then waits for
  the operator to force that peer. If the peer is down too, nothing can expose such a copy.

## The monitors forgot the evidence against an old disk

- Symptom: seeds 5707578 and 6822822 at 4361cb4, two of 1.1 million, lost saved writes.
- Cause: the fix above was incomplete. In both seeds the only in-sync target had an old disk and was
  correctly refused for 15 s or more. The evidence lay only in heartbeats. When the witness restarted,
  its first heartbeat had no shard reports, and the old disk passed. The documented limit covered
  this, but the monitors had known better.
- Fix: while no running in-sync target is proven, the committed floor follows every witness at once.
  That also covers the time before the target returns. It does not apply while a proven backup exists,
  because a floor ahead of that backup's last report would delay its promotion.
- Not saved: a marker that exposes its own disk. Its position was durable but need not have been
  committed, so as a floor it could refuse a current peer.

## A late exclusion hid the only current copy

- Found by seed 22857239 at a524d52, once in 1,000,000 seeds ([promise-check](../promise-check.md#the-repeated-check)
  has the timeline). Two acknowledged increments were lost, although both targets had saved them.
- First guess, wrong: the documented limit of a sole in-sync target with a very recent old disk. The end
  state is the same, but `status` had shown two copies when those writes were saved.
- Cause, verified with temporary logging: the leader proposed the exclusion of target-0 at 23.36 s, and the
  followers' stalled disks let it commit only at 28.40 s. Target-0 resumed in between and took part in
  commits. Both targets then lost power. The view that finally committed named target-1 as the only copy,
  with a floor from before those commits, and its old disk passed the proof by hosts.
- Fix: the view lists an excluded target in `unconfirmed_exclusions` until the primary reports that it serves
  at that revision. The view that clears the list also takes the floor from that report. Until then the
  proof by hosts needs the excluded target's report. If its log is longer, it is in sync again, and the two
  compare logs as after a power cut.
- Cost: one more view after each exclusion, which no I/O waits for. If the remaining target loses power before
  that view, and the excluded one never returns, the shard needs `force`, as it does after a slightly
  earlier power loss.

| Rejected option | Reason |
|---|---|
| A primary that has asked for an exclusion commits nothing until a view settles it | I/O stalls while the monitors cannot commit, and a failover that the monitors start has no request. |
| An exclusion in two views | Every failover waits for a second commit. |
| The proof by hosts always waits for the peer | A degraded cluster would not survive a reboot. |
| A longer log of the peer needs the operator | An uncommitted tail is the usual reason for it, with no old disk involved. |

`LateExclusion` builds the schedule for a kept primary and for a promoted backup. The oracle reports the lost
commit in both when the list is not filled, and also when only the withdrawal is removed. `--faults old-disks`
now includes stalled follower disks: 6,000 seeds from 25,000,001 passed, and 39 of them withdrew an exclusion.
Another 200,000 from 26,000,001 passed at f3c855c.
`failover.pml` cannot show this bug, because it assumes that some node knows the newest commit.

A model-labelled review, independent of the author, found no schedule that defeats the fix. It added
`RandomLateExclusion`, which follows a late exclusion with random restarts, power cuts and partitions.
Without the fix 7 of its 30 seeds fail; with it 5,000 pass.

- A peer whose resync has begun is never taken back with its partial copy: it has committed its base, which
  exposes any shorter disk as stale.
- The peer's commit mark is durable after 20 to 40 ms, and then exposes an old disk too. That shard waits for
  the current disk or for `force` of the peer. The withdrawal covers only the commits after the last mark.
- The stored view's validation ignored the new list, and `monitor.state` had kept its format version.

## Two targets waited for each other

- Symptom: seeds 7800232, 8301816 and 8418250 at 4361cb4 never served a shard again. No data was lost.
- Cause: a rebooted primary with a slow disk was behind its backup by uncommitted records. The backup
  had an old disk, which was still ahead. The primary waited to catch up from a copy that may not serve.
- Fix: a target does not wait for a peer that is known to be stale. It is proven by the hosts, as it
  already was when that peer was behind.

## A lowered quota was released before the backup knew

- Symptom: seed 3049439 of the same run never became redundant again. No data was lost.
- Cause: a primary that was cut off lowered the quota of a shard from 15 to 13 blocks, and gave the
  space to a shard of which it was the only copy. Its peer took the first shard over with the quota of
  15 and used it. The two sole copies then exceeded one store.
- Confirmed at 4361cb4 by logging each reservation: 15 to 13 at 16.501 s, 29 ms after the cut; the sole
  copy grew from 476 to 478 at 16.513 s; the peer took over with 15 at 17.172 s.
- Fix: the primary stops using the space at once, but its store reserves the highest quota that a peer
  may still have until that peer answers or is excluded (`RetainedQuotas`). That includes a joiner that
  is still copying, which can be promoted before the next request arrives. The cost is one round trip
  before freed space moves to another shard, or up to `target_timeout` if the backup has failed.
- Rejected: to keep the higher value as the quota that a later epoch inherits. A backup that has answered
  may have given the space away, which is the same fault in the other direction.

The kind of fault is a new primary that starts with more than the fully synced target has reserved.
Reading every source of an inherited quota found two more cases, which no seed had shown:

| Case | Without the fix | Fix |
|---|---|---|
| After a restart the quota was raised to the live block count, before the log's tail was committed. Blocks that the tail discards thus became free space, although another shard could already have it. | A quota of 256 blocks for an empty shard | An inherited quota is not raised to that count; the service asks for what is used after the reclaim. |
| A request that the peer never received was withdrawn at an exclusion, but survived a hand-over. If the new primary then failed before its first message, the old one inherited the request. | 100 blocks that no peer had agreed to | The request ends with its primary. |

The six tests that were added to `tests/unit/replication/quota_test.cpp` fail with the earlier `Primary`.

## A thread with an older view raised a quota

- Symptom: five of 1.1 million seeds at 4361cb4 ended with two full sole copies. The logs of 6914545,
  8117001, 8603588 and 5724858 show the lowering during a cut that is described above. 7707055 does not.
- Cause: a restarted target had not restored the quota of one shard, which froze all others. It was paused,
  and excluded from that shard. When it resumed, that shard's thread adopted the new view first and
  stopped freezing the others. Another thread still had the view in which the target was in sync for
  every shard, and took all unassigned space, including the excluded shard's.
- Fix: a thread that learns of an exclusion records it in `ShardConditions::out_of_sync` before it lifts
  the freeze. With only this change the seed runs identically until that request, and passes.
- Rejected: to freeze a thread whenever another has a newer view. Every view change would then briefly
  refuse credit.
- Not covered: a primary that is itself out of sync for some shard relies on its view of the peer. If
  that peer restarts and is excluded from another shard while this view is outdated, it can grant
  requests until the view arrives. This widens the gap that review-space.md names. No seed has shown it.
  Reverting such a grant after the answer was considered and not built: the service may have used the
  quota by then, and lowering it would leave credit without space. The next section closes both gaps.

## A restarted resync source granted promised space

- Found by reading (review-space.md), and reproduced at 730cb67 by the `ResyncSourceQuota` tests. No seed
  had shown it. The retained quotas were suspected, because they are not stored, but play no part.
- Cause: a target that is still copying one shard can already be the primary of another. It checks a
  raise against an outdated quota of the first shard, and relies on the source's answer. If the source
  restarted before it answered and was not excluded, the request was sent again. The new process
  granted it from the space of credit that the hosts had not reclaimed yet.
- Consequence: worse than the manual said, which was that deleting a disk resolves it. The test's
  services wrote all that they had been granted, without real hosts:

  | Store | Data capacity, blocks | Granted beyond it | Result |
  |---|---|---|---|
  | 32 MiB | 5,594 | 1,400 | Everything committed, in the metadata reserve and the spare tenth. |
  | 64 MiB | 11,390 | 5,000 | 75 records never committed, nor did discards. After a restart of both targets, no shard was served. |

  The excess is at most the smaller of the raise and the unreclaimed credit, so the second case needs
  host caches that are large beside the store.
- Fix: such a primary is frozen from the end of a connection until the next acknowledgement, and withdraws
  its pending raise. The acknowledgement also says whether the backup is in sync for every shard, so an
  outdated view no longer matters. A primary whose own target is in sync for every shard keeps its
  request, unless its quota is frozen for another reason.
- A first fix only deferred the raise until the source had restored its quotas. It passed 5,000 seeds,
  and failed its test once the raise was smaller. The primary's own store still reserved the raise. When
  the resync ended before the reclaim, that store refused the restored quota instead.
- Rejected: to end a resync only after the reclaim. With `min_copies = 2`, the fence of a host that
  never reclaims waits for that resync.
- Left, both by reading. A restored quota that a store refuses is requested again at the next tick, and
  another shard can take the space first. That needs a store whose quotas are all assigned, and one of:
  - The withdrawn raise stays reserved until the source answers on the new connection. Another shard's
    resync and then its reclaim would both have to end before that.
  - A restored quota counts resent writes twice, by at most the hosts' write-back windows.

## A link that delivered only keepalives blocked its shard

- Found by reading a8bc348, and then shown in the simulator: a shard committed nothing for 120 s, and
  nobody was excluded.
- Cause: the link needed more than `target_timeout` for one record, so the primary reconnected 157 times.
  Each new connection delivered a keepalive, which ended the silence. Its answer showed that the backup's
  log had advanced, by the writes of another shard, and that counted as progress.
- Fix: a backup reports the progress of its log only while records of this shard wait in it. Such a link
  thus ends in an exclusion after 10 times `target_timeout`.
