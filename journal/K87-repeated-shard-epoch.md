# K87: A shard epoch is used twice

Found by the overrides tester, a model.

**How it showed.** After old monitor disks and a blank store, target-0 got an epoch that target-1's former disk
also had. That disk was later resynced from a false common position, and lacked saved writes.

**Cause.** Equal positions are taken for equal logs, which holds only if no epoch has two primaries. Only an
override raised `epoch_floor`, and one rule ignored it.

**Fix.** Every cold start raises the floor, since an old store cannot be told from a current one any more than a
blank one can. The floor has a random offset, so two cold starts from one backup differ also with equal clocks. A
random id in each log's `StartEpoch` would have protected only the resync; the floor also protects the markers, the
floors and the hosts' positions, and changes no format.

**What remains.** Uniqueness is probabilistic. Two cold starts from one backup must have the same base, which takes
clocks within a second of each other or behind the backup's floor, and then offsets that differ by less than the
number of epochs used, out of at least 1,000,000. The README lists it; a test would have to control the random offset.

**Cost.** After a power cut of most monitors, epochs and terms jump to about the wall time in microseconds.

**Test.** `ColdStartTest.RepeatsNoEpochOfTheLostViews`; `REUSE_EPOCHS` in `floor.pml`.
