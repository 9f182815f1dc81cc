# K202: A resync waits for good for a bad sector in a disk's data

Found by the operator tester, a model.

**How it showed.** The peer was replaced, and one sector of the survivor gave `EIO`. The pair stayed degraded, and `check --repair --allow-degraded` did not end the wait.

**Cause.** That command gave up only metadata blocks. The resync never sends a block as lost that may still be read (K5).

**Fix.** The command also tells each source to send the data blocks that it waits for as lost, and `status` names it. The source keeps its own copy, so the block returns if the sector does.

**Cost.** A new administrative request. The command names the shard and extent; only `disk export --salvage` gives the disk's offset. Blocks that the resync finds later need the command again.

**Test.** `test_operator_ends_the_wait_of_a_resync_for_a_bad_sector`.
