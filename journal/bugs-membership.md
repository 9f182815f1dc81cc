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
