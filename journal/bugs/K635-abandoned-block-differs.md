# K635: After a repair gives up a data block, `check` says that the replicas differ

Found by a model that tested the operator's tools.

**How it shows.** One target's disk is replaced, and a data block of the other is corrupt. `check --repair --allow-degraded` ends the resync's wait, but it and each later `check` fail.

**Cause.** The digest covers each block's checksum. The source keeps its copy and that checksum, because the copy may become readable again. The joiner stores a lost block, which has none.

**Open; no fix was tried.** The joiner would have to receive and store a checksum for a lost block, which changes a message and the log format. Dropping the source's copy would destroy data that may be intact.

**Test.** `test_replicas_are_equal_after_a_block_is_abandoned`, an expected failure. It also shows that an overwrite ends the difference.
