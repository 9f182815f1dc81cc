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

**What that left.** Uniqueness is probabilistic. Two cold starts from one backup must have the same base, which takes
clocks within a second of each other or behind the backup's floor, and then offsets that differ by less than the
number of epochs used, out of at least 1,000,000.
No rule makes it certain: the two cold starts have the same disks and clocks, and neither can reach a disk of the other, so only random bits can differ.

**More random bits, tried and not kept.** A floor of 4,096 times the present one, plus 12 more random bits, fills the 63 bits of an epoch. It passed the 38 tests of cold starts and recovery, and moved two
restores with the same clocks from 782,729 to 337,218,230 apart. But each epoch after a power cut then exceeds 2^53: jq 1.6 printed a host's consecutive epochs 7370598652616602597 and 7370598652616602598 in `status --json`
as the same number. That is a wrong answer after every power cut, in exchange for a smaller chance in this case. A wider offset within 53 bits would instead disorder restores with right clocks, which then need an operator
([K32](K32-clock-set-back.md)).

**Second fix.** Every epoch has a [random 64-bit id](../history-ids.md#epoch-ids), so a repeated number is harmless.

**Cost.** After a power cut of most monitors, epochs and terms jump to about the wall time in microseconds.

**Test.** `ColdStartTest.RepeatsNoEpochOfTheLostViews`; `REUSE_EPOCHS` in `floor.pml`. `ResyncSafety.LogOfAnotherHistoryWithTheSameEpochIsCopiedInFull` repeats an epoch, and reads the data.
