# K8: A repair freed reserved extents

Found by the operator tester, a model.

**Symptom.** After a failover during `check --repair`, 15 of 16 saved blocks read as another disk's data.

**Cause.** The scans took the empty substitute of a batch that had become unreadable, while its host kept allocating
from its cached copy.

**Fix.** With an absent peer that read now fails (K6). If a scan finds a batch, bitmap or map damaged on every target
that the repair has not replaced, the repair ends with `busy`. The command then starts again, with the hosts' caches.

**Cost.** None.

**Tests.** `UnavailableBlockTest.ARepairFreesNoExtentOfABatchThatItFindsDamaged` and `ARepairChangesNoUnavailableBlock`
fail without the fix. The tester's script passes.
