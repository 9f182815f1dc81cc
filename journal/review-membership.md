# Review of monitor changes and retired pairs

Model-labelled. A model that wrote none of the code read it, and ran a few histories on real processes.

## A retired view hid a disk

The cold start of a retired view compares no log, because "every later view is retired too". That was false, since no log recorded the retirement:

1. The monitors get disks from before `pair retire`. Their cold start finds no difference.
2. The operator reopens the pair, creates a disk in it, and saves a write.
3. The monitors get the retired view back. `status` calls the pair retired and redundant, and the disk "does not exist".

| Option | Verdict |
|---|---|
| Log the retirement before the command returns | Insufficient. A retired view that is not yet logged can be on a disk, and skips the comparison too |
| Compare the logs of targets that happen to run | It depends on the order of the starts |
| **Two views: the first forbids `pair reopen` and is logged, and only the second needs no targets** | Chosen. The log exposes the disks of step 1. `pair retire` now needs a serving metadata shard |

K820 remained, so [the command was reverted](pairs.md#retiring-a-pair): `force` or `pair reset` in step 1 overrides that log. A retirement in the log's `OperatorSettings` would cover `force`, but no erased store.

## Histories without a finding

Each ran once on real processes, and read its saved data back.

- A power cut of all nodes at three points of an addition (3 to 5), and of a removal, with two pairs. The repeated command completed the change.
- A removal from 9 to 3 with two monitors paused. After their return, the six removed monitors and one other had no quorum.
- A cluster of 328edd5 was upgraded, resynced to an empty store, and given a second pair and two more monitors. Its disk then moved from the resynced copy.

## Read without a finding

| Change | What was checked |
|---|---|
| Added and removed monitors | That majorities intersect in each step between 3 and 9, for elections, leases and the recovery of a lost disk; removed monitors with old state; a new monitor's recovery before its addition; admission at other addresses |
| The emptiness of a retired pair | The count includes unsettled moves and earlier claims. An unreadable catalog page fails it, and a cold start or `force` voids it |
| A move's settlement | Each combination of commit and rollback, and a retired other side |
| The stepped checkpoint | Only the last step advances the replay position |
| Four data threads | Only the file of a new local cluster gets the other numbers of shards and groups |
| Write-back with a flush, the order of sends, `ReadBlockMask` on shard 0 | The diffs only |
