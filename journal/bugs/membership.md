# Bugs in membership

The Spin model of leases and the module's own random test (10,000 seeds) found none of these: they check
safety, and the first two are needless fences. The whole-cluster simulator checks that too.

## A delayed heartbeat proved a lease that had lapsed

- Symptom: all hosts are cut off for 6 to 8 s, and one is fenced at the moment the links heal.
  `simulate --faults sequential`, seeds 68, 144 and 270 at ca2a806.
- Cause: the fence timers run only while some host holds a lease, and the leader took the age of
  that lease from the host's heartbeat. TCP delivered a heartbeat from before the cut, which claimed
  an old, unbroken lease, while the other hosts were still silent.
- Fix: a monitor believes a lease for no longer than it has heard the holder without a gap.

## A host that woke was fenced 33 times in 100 ms

- Symptom: scenario S3. After a pause of 30 s the host rejoins and is fenced again, "silent for
  31514 ms".
- Cause: silence is tracked per process, and the process is the same after a rejoin. The leader had
  heard it; the followers' observations, a majority, were older.
- Fix: silence counts from the join. A host that reaches no majority is also no longer admitted,
  since it would be fenced again after every timeout.

## The shards of an old disk were proven one by one

- Symptom: scenario `OnlyInSyncTargetWithAnOldDiskWaitsForTheCurrentOne`. The shards that had not
  changed since the copy started new epochs on it. When the current disk came back, it was stale for
  those, so neither disk was complete.
- Fix: the proof by the hosts covers all in-sync shards of the target at once.

## A backup whose report lagged was never promoted

- Found by reading the code, then reproduced in a unit test.
- Cause: a backup had to report a position at or after the primary's last reported commit. Under
  load the two periodic reports are out of phase, so the condition kept failing and restarted the
  timer of "most hosts cannot reach the primary".
- Fix: the comparison is with the committed floor of the view.

## The end of a common disk stall excluded a target

- Found by reading the code, after targets excluded each other under a saturated shared disk.
- Cause: a dispute was held while both disks stalled, and decided as soon as one report showed the
  stall over, although the other was merely up to 100 ms older.
- Fix: no decision for `target_timeout` after a common stall.

## A restarted target acted on an obsolete view

- Found by the Spin model of failover. A monitor that is behind gave a rebooted target its first
  view, and the target acknowledged the records of a primary that had been replaced.
- Fix: the first view waits until a majority of the monitors has accepted nothing newer.

## What the tests catch

Seven rules were removed from the code, one at a time.

| rule removed | random test, 200 seeds | other test |
|---|---|---|
| a restarted monitor assumes that it granted every lease | seed 39 | scripted |
| drift margin | seed 42 | |
| a commit needs a majority | seed 50 | |
| recovery needs all other monitors | seed 16 | scripted |
| no renewal after accepting `fencing` | missed: a host that is renewed also sees the view, and confirms | unit test, added for this; model |
| slots alternate | missed: a torn slot looks like an empty disk, which recovers | unit test, added for this |
| lease reports of older terms do not count | missed | the model only |

## An override for one stale shard discarded another shard's saved writes

- Symptom: seed 2516 at 777472b passed, but it was the only one of 20,000 to reach
  `shard.reject_lost_position`. The override had lowered shard 0's floor from LSN 116 to 92.
- Cause: target-0 was the only in-sync copy of a stale shard and of a current one. After a restart
  the stale shard held back the current one, so neither served, and forcing target-1 took both.
  Forcing either target lost data.
- Fix: shards with a newer running copy are forced only if no other shard is. The simulator now
  fails a run whose override lowers a floor.

## A monitor with an old disk refused both of its peers

- Symptom: a monitor waits for ever for "the state of monitor-0, monitor-2", which both run. Seed 532,
  before the operations work was first committed.
- Cause: both peers had moved to new addresses, and the view on the restored disk had the old ones.
- Fix: a waiting monitor also accepts the configured addresses (journal/operations.md).

## A target that had just lost power won the arbitration

- Symptom: two seeds in 168,000. One target came back 10 ms after a power loss, with an empty disk.
  The monitors had excluded the other, healthy one, and the shards waited for the operator.
- Cause: the reboot reset the peer's connection, so the peer asked for an exclusion at once. It still
  had a penalty from an earlier cut. The arbitration came 250 ms later, when the dead process's last
  report was still recent, and ranked that process as the healthier one.
- Fix: the arbitration does not decide for a peer that has made no request and missed a heartbeat. It
  waits until that peer is heard or its report expires
  (`PolicyTest.PeerThatHasFallenSilentDoesNotWinTheArbitration`).

## Two commands depended on which monitor led

- Symptom: two cluster tests timed out in some runs, when monitor-0 was the leader.
- Causes: `config apply` with a new address for the running leader could not reach it to be refused.
  And `status` asks the leader, which never sees a second process with its own name.
- Fixes: the command also uses the addresses in the view; monitors pass their refusals to each other.

## The leader missed an outage while its proposal was uncommitted

- Symptom: four seeds in 1.1 million at 4361cb4 (5807900, 5911494, 7713744, 8312456). A healthy host
  was fenced for "no progress", within 140 ms of the end of a stall of the monitors' commits.
- Cause, the same in all four: one follower's disk was stalled and the other follower was down, so
  leases were renewed but nothing was committed for 3 to 6 s. A primary had stopped serving for a
  hand-over, and waited for that commit. A host that owed an answer on another shard had a request
  pending at that primary, and so correctly reported no progress. Such an outage excuses the host,
  but the outage timers were updated by the policy, which does not run while a proposal is
  uncommitted. The leader saw only the last milliseconds of the outage, and then acted on a report
  that the host's next ping would have cleared.
- Wrong guess: that `make_ping` overlooked some kind of wait. A log of its terms showed that the
  hosts and the primaries had reported the truth.
- Options: counting every gap between two evaluations as an outage is one line, but then a host that
  is really stuck is never fenced while commits take 375 ms and the committed floors move every second.
- Fix: the leader updates the outage timers at every tick, whether or not it can propose
  (`outage_timers.cpp`). Only a gap in which it did not run at all counts as an outage. This also covers
  the silence timers, which had the same fault. With the fix on 4361cb4, the log of each seed is
  unchanged up to the false fence, and the seed passes.
- Tests: `UncommittedProposalTest` (two cases fail without the fix, the third with the one-line
  option) and `PolicyTest.UnresponsiveHostIsExcusedAfterAPauseOfTheLeader`.
- The random runs needed two faults at once for this state, so it is now a fault of its own,
  `follower_disks_stalled`. As an experiment it got three times its weight, and the checker accepted
  a fence for "no progress" only within 1 s of a fault of that host. Without the fix 3 of 4,000
  concurrent seeds failed; with it, none of those and none of 9,000 more. That rule was not kept,
  because a justified proposal can be committed seconds late. The checker therefore still accepts any
  fault of the host since it joined.

## A pending hand-over did not count as an outage

- Symptom: seeds 12108799 and 12712750 at af4f079, two of about 950,000, fenced a healthy host although
  the leader now watches for outages while a proposal is uncommitted.
- Cause: a primary that has paused for a hand-over still reports the role `primary`. The outage was seen
  only if most hosts found it unreachable. In one seed two of four did, and in the other one of five.
- Fix: a requested hand-over is an outage by itself.

## The run forced the target with the older log (an error in the test)

- Symptom: seed 24179432 at a524d52 never served shards 0 and 6 again, although the run had forced target-0.
- Cause: target-0's disk stalled, and target-1 lost its disk 40 µs before the failover was committed. Its
  old copy was taken during the stall, so it had uncommitted records that target-0 lacked: shard 0 ended
  at LSN 185 against 178, and shard 6 at 79 against 78. The marker exposed shard 6 as old, which blocked
  the other shards. The override took shards 2 and 4, whose logs were equal, and left out the newer logs
  as designed. The run assumed that the peer of an old disk always has the newer data.
- Wrong guesses: that the run's conditions had suppressed the override, or that the override had failed.
- What the product lacked: the documented remedy was to force the target with the newer data, but only
  `status --json` showed which one that is. The documents also suggested repeating the command, which
  discards the newer logs.

| Option | Why not, or why |
|---|---|
| The override also takes a shard that its marker exposes | The floor lags, so records above it can be saved writes. The old copy has them and the peer does not. |
| The override chooses the newer log for each shard | It would declare a disk current that the operator did not name. |
| The run repeats the command | It would discard the newer logs, and hide shards that fail to resume by themselves. |
| The run forces only the target with the old disk | Enough for this seed, but it loses saved writes if another shard of that disk is behind the peer. |
| The run forces the peer, and then the old disk | Built. The second command needs a waiting shard that is itself an old copy, and a newer log for every waiting shard. Neither command may lower a floor. |

- Fix: the last option, and a waiting shard's reason now has both log positions. With the new procedure on
  a524d52 the seed passes every check. `OldDiskWithNewerLog` constructs the state without a seed.
- A model-labelled check, independent of the author, found the procedure as strict as before. The first
  override has the same conditions, and neither override excuses a lost write. A shard that should have
  resumed by itself still fails the seed, because the second override needs an old copy.
