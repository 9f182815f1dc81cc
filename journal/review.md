# Faults found by reading the code

A model-labelled review of the production code against P1 to P8 and I1 to I21, by a reader who wrote
none of it. It looked for what random simulation is unlikely to reach. Each fault got a test that
failed before the fix.

## A stale read after a failover (P2, P6)

This one came from the simulator during the review: one seed in 2,400. The reading had missed it.

- **Symptom.** During a partition, a write was acknowledged at 19.79 s, and at 19.92 s a host on the
  other side read the value before it.
- **Cause.** The write was a direct operation that reached the backup, whose acknowledgement the
  partition dropped. The backup was promoted, committed it, and answered the resend at once, because
  the duplicate check came before the wait for every host's reclaim. The old primary and a host on
  its side still had leases, and a direct read there returns that primary's committed version.
  Cached writes are safe: the writer's exclusive lock excludes readers on both primaries.
- **Fix.** A duplicate is answered only once the lock master serves, like any direct operation
  (`Fencing.ANewPrimaryAnswersNoResentDirectOperationUntilASilentHostIsFenced`).

## A blocked log stopped the node

- **Symptom.** A host whose standard error accepts no writes does nothing at all
  (`tests/cluster/test_logging.py`).
- **Cause.** Every thread wrote its log messages itself, under one mutex. A host logs on its data
  thread exactly when it loses a primary, which is when it must reclaim within `fence_timeout`. The
  log of a local cluster shares its file system with the stores, where stalls of 5 s were seen. This
  could explain a healthy host that was fenced once on a saturated disk; that run's logs were not
  kept, so it is not proven.
- **Fix.** A thread of its own writes the log, from a bounded queue that drops its oldest messages.
  A failed check and a fatal error wait for it, for at most 1 s.

## A busy primary was reported as unreachable

- **Symptom.** With 8 MiB of writes queued on a slow connection and no commit, the host reported the
  primary as unreachable while that was reading its writes
  (`Overload.APrimaryThatReadsABacklogOfWritesStaysReachable`).
- **Cause.** The pings waited behind the writes, and a write has no reply before its commit. Such a
  report is evidence for a failover, and a host that makes it counts as making no progress on a
  callback, which is a reason to fence it.
- **Fix.** At each tick the primary sends a `Pong` to the hosts whose messages got no reply.

## One disk's flush waited for another disk's whole backlog

- **Symptom.** With commits slower than 20 ms, a flush of one block did not complete while a flush of
  16 MiB was in progress (`Overload.ASmallFlushDoesNotWaitForTheBacklogOfAnotherDisk`).
- **Cause.** Under overload the flushes share one window, and the oldest took all of it after every
  commit. It can be as large as `host.dirty_limit`.
- **Fix.** The flushes are first in turn.

## A throttled write could wait for ever

- **Symptom.** A write of a disk that had once been a heavy writer never completed while other disks
  kept the dirty budget full (`Overload.AHeavyWriterResumesWhileLightWritersKeepTheBudgetFull`).
- **Cause.** A write was classified once, on arrival. Heavy writers wait at 7/8 of the limit, and
  with more than 28 disks on a host the light writers alone can stay above that.
- **Fix.** A waiter joins the light writers once its disk is no longer heavy.

## Clean restarts made the clients of a shared disk stale (I6)

- **Symptom.** Two hosts that share a disk restart cleanly, one after the other, before their idle
  clients reconnect. The second client to reconnect is refused
  (`HostFailure.CleanRestartOfAllHostsKeepsTheClientsOfASharedDisk`).
- **Cause.** A reconnect counted as an open by another host.
- **Fix.** Only a process's first connection to a disk counts. That is safe: a process that
  reconnects opened the disk earlier, and was counted then.

## Metadata could fill a store for good (I18)

- **Symptom.** On a full 128 MiB store, one client zeroed 4 KiB, without a hole, in each GiB of an
  8 TiB disk. After about 6,900 requests no write of any host committed again, so nothing could be
  deleted (`test_metadata_cannot_take_the_space_that_empties_a_full_store`).
- **Cause.** Each request created a map block. Metadata was never refused, so it outgrew its reserve
  and took the space that compaction needs. By calculation, the default store of 12 GiB needs about
  300,000 such blocks.
- **Options.** Space credit for metadata would have to tell first writes from overwrites, or else
  refuse a journal block. A flag in the `Pong` is 200 ms old, and misses the 5 s of dirty blocks. A
  hard limit at the reserve would refuse many small disks on a small, empty store.
- **Fix.** The host asks the primary before it first writes a disk header or a map block, the only
  blocks without another bound. That costs one round trip per disk and per 1,020 MiB of its size,
  and no commit. The primary counts the blocks that it has admitted until they are stored. Hosts
  reclaim them after a failover (`bugs/shard.md`).

## A joiner without enough quota gave no reason

- **Symptom.** A target with a smaller store stayed `resyncing`, and status showed no reason
  (`Quota.AJoinerThatCannotMatchItSaysSo`).
- **Cause.** The copy ends only when the joiner can honour the primary's quota, which is correct.
- **Fix.** Its `waiting_reason` names the shortfall.

## A resync that would fit waited out its backoff

- **Symptom.** Two simulator seeds in 2,800 were not healthy 60 s after their last fault.
- **Cause.** Each target held the only copy of a shard in a full store, a documented limit. Trims
  ended that a few seconds before the deadline and one shard joined, but the other was in its 8 s
  pause.
- **Fix.** The pause ends when any shard gains an in-sync target
  (`Resync.EndsItsBackoffWhenAnotherShardJoins`).

## The simulator destroyed both copies

- **Symptom.** One seed never recovered, with an empty store on one target and an old one on the other.
- **Cause.** The fault model replaces a disk only when the previous replacement has caught up. 30 ms
  after a power loss, the status still showed the reports of the process that had the previous disk.
  The cluster was right to wait.
- **Fix.** That status counts only from 500 ms after the replacement; reports expire after 400 ms.

## Second reading of changes to the tests

- **A join that is committed for a dead process.** `check_fences` now accepts a fault of the host
  from the end of its previous epoch, not from the start of this one. The added interval is the time
  in which the host has no epoch, and the fault must still be that host's.
- **A host that is stopped while it joins.** A clean stop now counts as a fault during the first
  500 ms of an epoch too. A clean stop after that must still cause no fence.
- Both are as strict as before for a host that is serving, apart from those 500 ms. As before, one
  fault excuses a fence at any later time in the same epoch, so only `--faults none` and the scripted
  scenarios are exact about false fences.
- The scrub's verification of its repairs now has a test, `Repair.ScrubRepeatsARepairThatHadNoEffect`.
  It damages the repaired copy instead of racing compaction, and fails with one attempt.

## Second reading of later changes

Model-labelled, by a reader who wrote none of these changes. None of them weakens a check.

| Change | Finding |
|---|---|
| `disk_faults.cpp` waits 500 ms before it trusts the status after a disk replacement | No checker changed. It withholds only a second replacement while the first disk is still stale, which the fault model already excluded. The time comparison also covers the condition that it replaced: a replacement during the status request makes it false. |
| `tests/faults` runs `fencevol check` before the history checker | Both still run and both must pass. The history is complete and polling has stopped before either, so the order changes no input. |
| `tests/faults` sets `target.cache_size` to 1M, and to 0 where both copies are corrupt | The tests were written without that cache, and these sizes keep their reads on the disks. `EIO` is still required. The suite does not run the default size. |
| `cache_size = 0` in the store and replication harnesses | Those tests run the paths that they ran before the cache existed. The cache is on in most runs of the store's model test without bit flips, in two tests of its own, and in half of the simulator's seeds, which do combine it with bit flips. |

### Lease promises

No fault was found in `HostHeartbeat::has_promised_lease`. These cases were traced:

- The flag only removes the shortcut of a confirmed fence. The fence then waits for the lease, as it
  does for a silent host, so it cannot make a fence earlier.
- The lease is revoked before the flag is computed, on the thread that makes promises, so no promise
  follows it. The flag and `ended_epoch` change in one edit of the heartbeat.
- A restarted process does not know the promises, but only the entry's own incarnation can confirm.
- A clean stop does not wait for the lease, but leaves only after every connection has closed, and a
  connection with a lock waits for its promise. That wait has no timeout.
- Primaries keep the locks until the epoch ends, and a new primary grants none before every reclaim.

## Review of operations, the single-writer policy and later optimizations

Model-labelled, by a reader who wrote none of the code.

### An outdated configuration file could split the monitors (I16)

- **Symptom.** Monitor C was replaced by C' at another address, and the old machine came back. The
  leader A was cut off from C', and a second later from B. `config apply` with the old file then
  succeeded: A and C committed one view, while B and C' elected a leader and committed another
  (`Operations.OutdatedConfigurationDoesNotReadmitAReplacedMonitor`).
- **Cause.** The design assumed that majorities intersect if one address changes. That holds for
  adding or removing a member, but not for exchanging one: {A, C} and {B, C'} are disjoint. A
  replacement is safe for another reason: the new machine first needs the state of A and B. A former
  machine skips that step, because its marker vouches for its disk. The random simulation has one
  machine for each monitor, so it cannot reach this.
- **Fix.** The view keeps the last 64 former addresses, and a move to one needs `--accept-data-loss`.
- **Still open.** A former machine that is given an unused address, and was neither erased nor
  rebooted, is not detected. The manual says to erase it. The complete fix is to store in each
  monitor's entry the version that set its address, and to make a monitor recover when it learns of a
  newer one than its disk has. That adds a transition to the consensus, and needs a model first.
  It was fixed later in another way: `monitor-generations.md`.

### Read without a finding

| Part | What was traced |
|---|---|
| `min_copies = 2` | Cached writes, direct replies, resends and the fence all wait for the withheld position. A raise applies once the primary has the view, which can be after `config apply` returns |
| Drain | The exclusion is checked again in the view that grants it, and comes from an in-sync primary |
| Store growth | The roots and the first segment keep their locations. The file is synced before either superblock changes, and a crash between the copies leaves a valid size |
| Single-writer policy | The drain covers running requests and closing handles. A wait for an application lock is not a running request, so it cannot block a takeover |
| Write combining | It can reorder overlapping writes, but only while none of them is answered |
| Read-ahead | The pin excludes this host's writers as well as recalls, and a cached block is never replaced |
| Offloaded sends | One send at a time for each stream; the buffer and the socket outlive the request |

One suspicion was not reproduced. A target's move does not change the shards' revisions, so an
`add_peer` request for the old machine could be granted after it. The new machine would then be in
sync without a resync, which matters only if it has an outdated store with a marker and its peer
fails at once.

### Second reading of changes to the tests

| Change | Finding |
|---|---|
| After seed 4975, only the first majority of the monitors moves | **Narrower than before.** No checker changed, but the workload now avoids a documented limit of availability instead of the system removing it. The last monitor, which only accepts connections, moves only in scripted and cluster tests. Choosing the fixed monitors by seed would restore that coverage |
| `check_errors` accepts the errors of superseded clients | Unchanged for shared disks. On single-writer disks it also excused a client that had only read, which must be able to go on. It now requires a write of that client. It still cannot order two clients whose opens overlap or repeat; the scripted scenarios cover the winner |
| Guests have 256 MiB + 8 KiB | No assertion changed, and the panic also occurred without fencevol |
| The guest that is started twice writes before it mounts | **Weaker than its first version**, which lost fsynced files. It is exact for the promise in `docs/disks.md`, and the manual states the limit. Nothing protects a guest that mounts first |
| The OCFS2 test verifies only the newest files under load | Every file is still verified by the other guest afterwards |
| S2 counts only its own transactions | Stricter: one more condition, and the check of the replayed count is unchanged |

## Judged, and left as they are

| Weakness | Reason |
|---|---|
| A new monitor leader restarts the fence timers | It only delays a fence. The new leader cannot know whether the cluster served before it. |
| Host names are resolved on a loop thread | Each address is resolved once per process, and a local cluster has numeric addresses. A name that never resolves is retried on the loop, so use addresses or `/etc/hosts`. |
| A crash during `disk create` leaves part of the list | Each disk is either complete or absent, and the command fails. |
