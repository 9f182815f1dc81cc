# One random operator

The testers of release 0.3.0 found most of its bugs where features meet, and the random tests did not go there. Snapshots ran on one pair and never with
`force`, moves had one disk without snapshots, and nothing set a limit or imported a stream. Errors of the snapshot workload were ignored, and only the
end of a run had a deadline. [The simulator's README](../tests/simulation/README.md#the-random-operator) describes what replaced that.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where | A second kind of seed, which reuses the cluster, the faults, the override episode, the NBD client and the snapshot model | More commands in the main workload. Its checkers know one pair and one name for each disk |
| Overlap | A *watch* is the model at some instant, plus each later write. A read, a flush, a snapshot and an outage each take one | Checking the history afterwards, which would need a checker for layers, moves and rollbacks |
| Unknown outcomes | The command is repeated until it has an answer | Dropping the disk from the model, which had left atomicity unchecked |
| Steps | A fault starts after a random number of the host's messages | Named points in the code, which cover only what their author suspects |
| Deadlines | 5 s, or 30 s after the last fault | One limit for all, which would have to be minutes |
| Real processes | A smaller operator in Python, through the command line, with the streams of `snapshot export` | The simulator's code, which cannot run the commands. The fault starts at a random fraction of the previous command's duration, because no messages can be counted |

## What it finds

Each fix was removed, or the bug was still open. The seeds start at 1, and take about 1.5 s of CPU time each.

| Bug | Options | First seed | Rate |
|---|---|---|---|
| K901 | | 6 | 10 in about 220, in an earlier version |
| K905 | `--faults overrides` | 14 | 3 in 106 |
| K965 | `--known-bugs --faults none` | 6 | 7 in 60, as a move that misses its deadline |
| K985 | `--known-bugs --faults none` | 2 | 1 in 60, as a first write that misses its deadline |
| K902 | | **Not found** | 0 in roughly 1,500, over four versions of the operator |

These are no blind trials, because the operator was written and tuned with the five bugs in view.

- K905 first showed once in about 1,000 seeds. Refused commands counted as changes, and other commands made the model drop most disks at a rollback. All shards also shared one
  thread, so no pause let the metadata's resync overtake the data's. Half of the outages now only delete snapshots, and most targets have two threads for their shards.
- K965 needed a client whose opener has exited, and a scrape during the move.
- K985 needed a load that is close to its tester's script. With the clients on random hosts it did not show, and the longest wait was 3.5 s while they learned
  of each reply up to 50 ms late. Its two other causes were not sought.
- K902 needs a request that waits for a paused former host, a snapshot's creation and deletion during that wait, and a merge that gets the map block first. Block status
  across two map blocks, faults on the former host, commands on a disk with a waiting request, and repeated resets did not suffice. Only its unit test guards it.

It found two new bugs: a crash in a clean stop ([K1370](bugs/K1370-clean-stop-used-a-freed-handle.md)), and a trim that a rollback undoes in part
([K1371](bugs/K1371-rolled-back-trim-exposes-the-snapshot.md)).

## False alarms

Each was the model's mistake, and the manual had the answer: a plain reader is superseded by a writer, a killed source of a shared disk is stale, and an interrupted import can
leave its snapshot without the disk's rollback to it.

## What it does not do

No store is full or damaged, so its repairs rebuild nothing. It has no `pair remove`, `pair reset`, `min_copies = 2` or application lock, and never forces a replaced target.
After a rollback it does not follow a disk whose entry changed during the outage. On real processes, a client has one request in flight, and the forced target has had no resync.
