# K101: A joiner is proposed below the floor, so a redundant pair does not fail over

Found by the core tester, a model.

**How it showed.** The primary lost power just after `status` said `redundant`. The backup had every committed record, but was never promoted.

**Cause.** A sole primary requests a floor for records that are durable but not yet committed. It proposed the joiner once that had the committed records, and the monitors promote no target below the floor.

**Fix.** The joiner must also acknowledge every record that was durable on the primary when commits began to wait for it. No later floor exceeds its acknowledgements.

**Cost.** The joiner is added slightly later.

**Test.** `ResyncSafety.JoinerIsProposedOnlyOnceItReachesTheRequestedFloor` in `replication_test`.
