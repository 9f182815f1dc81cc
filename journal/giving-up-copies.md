# When a merge or a move may give up a copy

Both copy old data, and then free the original. A commit of the copy is not enough (K905, K908): `force` can select a store that has missed it, and
a restart accepts old copies of both stores that reach the floor. Either then costs data that was saved long before. The rule is I26, and
`src/host/disk/redundancy.h` has its evidence.

## Merges

A merge stays within one pair, so an old copy of a store is only an earlier prefix of it. It needs to know that both stores have the copy.
Under a running disk it needs that for each batch of four extents, while it holds the map's pins.

| Evidence | Verdict |
|---|---|
| The host's view, before the batch | Only a shortcut. A target can be excluded during the copy, and the view arrives later |
| The floors | Rejected. They follow every 5 s. Copying many batches before one wait doubles their space, and an extent that is written meanwhile must be copied again |
| A count of copies in `CommitNotice` | Rejected. It costs nothing, but needs a new wire version, so merges would be unsafe or impossible until `upgrade finalize` |
| A request to the backup | Rejected. A TLS handshake for each batch, and a host need not reach that target |
| A heartbeat after the copy's commit | Chosen. Each answer has the monitor's accepted version. If a majority has none above the host's view, no exclusion has escaped the host. Release 0.3.0 answers it too |

A monitor whose drive stalls keeps an accepted view uncommitted, so the confirmation can fail while the lease is held. The wait under the pins therefore
ends after a quarter of `fence_timeout`, and the merge waits without them before it tries again.

A deferred merge is not stored. Its host repeats it once the pair is redundant, and after that host's epoch the usual cleanup finds it.
Extents that only move to the child's map are merged in a degraded pair too. So are those that a trim hides and has unmapped, unless there is a grandparent
([K1660](bugs/K1660-merge-exposes-the-grandparent.md)).

## Moves

The source is in another pair, which continues, so the destination's floors must cover the copy.

| Step | Evidence before it | Without it |
|---|---|---|
| The pause | The floors cover the first pass | Old stores lack the entry. A settlement takes that for a disk that was deleted after its move, and deletes the source |
| The commit | A heartbeat confirms that both stores have the remainder | Half a resync gives a store the activation without the last writes |
| The activation by a settlement | The copy has its header | Old stores have the first pass, but not the settings and the last writes. The source becomes the disk again |
| The source's deletion | The floors cover the activation | Old stores have an `incoming` entry without a source, which counts as garbage |

Only the settlement deletes a source now; the mover runs one. The second step waits for no floor, because the clients are paused. Old stores from within that pause
can therefore lack writes of its last milliseconds, as they would without a move.

The last step first also required both targets in sync. The source then outlasted a whole outage, and kept the disk's name after a deletion or a rename (K1300).
Dropping that requirement only for such disks would have left the name taken until the settlement's next retry, up to 10 s. An excluded store has the data and the
header from the second step, so it can lack only the activation, and `force` then keeps the copy as `NAME.unverified-*`.

To get the floors early, the host sends an empty addition to the name filter, and the monitors put the current floors into each view that changes the filter.
A new request would have needed a new wire version. [K1267](bugs/K1267-slow-moves.md) later shortened these waits.

## Cost

Three alternating runs on ten busy cores, with stores in memory and a disk that is wholly overwritten after its snapshot. Times are in ms.

| Command | Release 0.3.0 | Now |
|---|---|---|
| `snapshot delete`, 1 MiB | 37, 49, 37 | 37, 66, 42 |
| `snapshot delete`, 256 MiB | 838, 931, 854 | 760, 1,141, 794 |
| `disk move`, 1 MiB | 73, 77, 48 | 339, 422, 359 |
| `disk move`, 256 MiB | 624, 820, 922 | 1,040, 1,213, 1,064 |
