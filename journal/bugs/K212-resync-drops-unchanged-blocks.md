# K212: A resync drops intact extents on the joiner, and never copies them again

Found by the second core tester, a model.

**How it showed.** A target returned with an old disk and one corrupt stamp block, and its source restarted during the resync. The pair became redundant, and most saved blocks read as zeros.

**Cause.** The joiner drops an extent whose stamp it cannot compare, if the source says that it will send all of it. The source took that from its change tracking, which is a superset.
A restart rebuilds the tracking more exactly, so the continued copy sent only the blocks that had really changed.

**Fix.** A continued copy asks the joiner which blocks it has of each changed extent, and also sends those that it lacks. That needs no stored state, and holds whatever made the joiner drop them.
Within one process the superset only grows, so a first session needs no such question.

**Cost.** A continued copy waits for one round trip for each part of the index that has partly changed extents. The protocol between the targets changes.

**Test.** `DroppedExtents.AreCopiedInFullAfterARestartOfTheSource` in `replication_test`.
