# K233: One bad stamp block made a joiner drop intact extents

Found by the storage tester of the log's end marker, a model.

**How it showed.** One bit of a stamp block flipped on a stopped target. Its source died early in the resync, and it was forced. Most saved blocks read as zeros.

**Cause.** The joiner counted each stamp of a block that it could not read as changed, and ignored the mirror. A block that was lost on the source, and a mirror that was never written, had the same effect.

**Fix.** Each side of the comparison uses whichever of the block and its mirror is intact. If one side has neither, the joiner drops nothing. It stores both as lost, keeps their new contents in memory,
and installs them after all data. Storing them at once would put a new stamp over another reservation's data. A `force` in between finds no stamps, and reports lost data instead of returning zeros.

**Cost.** A resync that holds such blocks saves no cursor, so that the next session sends them again. An interruption then repeats its copy.

**Tests.** `DroppedExtents.FollowTheMirrorOfACorruptOrLostStampBlock` and `UnknownStamps.DropNoExtentAndAreCopiedLast` in `replication_test`.
