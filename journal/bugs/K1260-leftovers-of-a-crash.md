# K1260: A crash during a move or a snapshot blocked later commands

- **Found by** a model tester, and by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A move was refused for a snapshot that never existed | It counted a pending entry | It ignores such entries, as a deletion does | `SingleMove.PendingSnapshotOfACrashedHostDoesNotPreventAMove` |
| A deleted disk's name could not be created | A crashed mover's copy had it, and no claim started a settlement | A refused claim searches its names, which settles them, and is repeated once if one is free | `SingleMove.CopyOfACrashedMoverDoesNotKeepTheName` |
| A working client was "stale in pair N" | A crash in the commit left its record in both pairs | A moved client replaces its unused records of that name. Only a move can leave one, because any other open beside it is refused | `InterruptedPlainCommits.DiskKeepsMovingAfterACrash` |

- **Cost.** With several pairs, a refused creation makes one search for each name.
