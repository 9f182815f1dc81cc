# K1267: `pair remove` moved 3 small disks a second

A cost of the fix of [K908](K908-moved-disk-and-old-stores.md), measured by a model developer.

**Cause.** A move waits twice until the destination's floors cover its commits. The floors follow the primaries' reports, which came with the next heartbeat, up to 100 ms later. The host asked for a new view only after 50 ms.

**Fix.** The host asks at once, and again after 0.5 ms. A primary whose floor is behind sends a heartbeat when it gets a view that changes no shard's revision and no host. So one view fetches the reports, and the next saves them.
`pair remove` also runs two moves at a time, like `pair balance`. What a floor proves, and when a move waits for one, are unchanged.

Disks of 1 MiB that `pair remove` moved each second: 30 disks, on a drive, on four cores of a machine with a load of about 60. The builds alternated.

| Build | First series | Second series |
|---|---|---|
| Release 0.3.0, without the waits | 15.7, 21.7, 24.3 | 22.2, 20.2, 15.7 |
| With the fix of K908 | 2.8, 2.6, 3.6 | |
| Immediate reports | 14.2, 9.5, 11.8 | |
| And two moves at a time | | 14.9, 15.9, 15.7 |

The rest is the four or more views of each move, each with three TLS handshakes and the monitors' syncs.

| Option | Finding |
|---|---|
| A heartbeat after every view | Built first. It costs every host's join a heartbeat of both targets, and changed the timing of two tests with one pair. Clusters with one pair now send none |
| The floor follows the mover's own position | Rejected by reasoning. It needs half of the views, but the floor would be ahead of the primary's report, and the monitors act on no such report |
| One wait for all disks of the command | Rejected by reasoning. Every source would keep its space and its name until the end |

**Cost.** With several pairs, each target sends one more heartbeat after such a view, as at a disk's creation. `pair remove` copies two disks at once.

**Test.** `SingleMove.WaitsForNoPeriodicHeartbeat`: in simulated time a move takes about 37 ms, and must take less than one `heartbeat_interval`.
`OldDestination.CopyWithoutItsHeaderDoesNotBecomeTheDisk` cut the power 20 ms after the commit, when the floors now already refuse its old stores. It cuts it at the start of the settlement instead.
