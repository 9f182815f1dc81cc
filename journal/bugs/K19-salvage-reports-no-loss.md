# K19: `force` reported no loss after a salvage that dropped saved writes

Found by the operator tester, a model.

**Symptom.** After a power cut, with a blank peer and a damaged log, `force` printed "no saved write is lost". 30 of 40 saved blocks had older
data, and a new disk showed 48 blocks of a deleted one.

**Cause.** The salvage told nobody that it had dropped batches. The shortened log still reached the monitors' floor, which lags, so the shards
started as proven, without the override and its rollback.

**Fix.** The salvage sets `LogEnd::salvaged` on each shard of the group that does not reach an exact position. The start checkpoint stores that together with
the shortened log, and the shard's next record or state clears it. Such a replica counts as an old copy, so it catches up from its peer or serves
through the override, which verifies the log against the hosts or rolls back.

**Cost.** A few bytes for each shard in each checkpoint.

**Test.** `LogEndFault.SalvagedLogServesOnlyAfterAnOverride` fails with the earlier code. In the tester's script, `force` now prints "saved
writes may be lost", the volume epoch rises, and no foreign block shows.
