# K111: A target with the smaller store never rejoins

Found by the core tester, a model.

**How it showed.** With stores of 1 GiB and 128 MiB and 8 MiB of data, a clean restart of the smaller target left the pair degraded: "the store is full".

**Cause.** Alone, the primary derived each quota's headroom from its own free space, and a joiner must reserve the whole quota.

**Fix.** A joiner states its capacity. If that is smaller and holds the live data, the primary subtracts the difference from the unassigned space that it reports to the
shard's service, which then gives up headroom and credit as if the joiner were in sync. A write that needs more space still obtains it.

**Cost.** While such a joiner is nearly full, hosts get as little credit as they will once it is in sync.

**Test.** `SmallJoiner.LimitsTheSpaceFromWhichHeadroomIsDerived` in `replication_test`.
