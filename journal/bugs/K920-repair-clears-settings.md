# K920: A header's repair silently clears write-through and the limits

Found by a model tester. After the repair, an acknowledged write to a write-through disk was lost with its host.

**Cause.** The repair built a new header from its own list of fields.

**Fix.** An incomplete header keeps every field that the repair does not reset, and its new counters exceed those that a move has copied. A lost one becomes write-through, and the repair says which settings are lost. A second copy of the settings would have needed a new catalog format.

**Tests.** `RepairTest.ADiskWhoseSettingsAreLostBecomesWriteThrough` and `AnIncompleteHeaderKeepsItsSettingsAndExceedsItsCounters`.

**Cost.** Such a disk writes more slowly until `disk set --write-back`.
