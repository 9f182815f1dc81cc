# K207: Unflushed overwrites made other disks' writes fail with ENOSPC

Found by the second core tester, a model.

**How it showed.** With no fault, and the store 60% full, one VM overwrote much data without a flush. Other VMs' writes of new blocks then failed.

**Cause.** A dirty overwrite holds credit until it commits, so credit took all free space. A write failed after six refused quotas, or 300 ms, although the recalled
credit was being written back. The same held for a silent host's credit, and for the quota of a shard that is not served.

**Fix.** A refusal counts only if the quotas of the shards that this target has in sync exceed their stored blocks by at most 1 MiB for each shard. That margin is what the
waiting writes of a full store can hold. Requests for metadata space follow the same rule.

**Cost.** In a nearly full store, a write can wait for a silent host's fence, up to `idle_fence_timeout`, where it failed before.

**Test.** `test_write_waits_for_the_credit_of_unflushed_overwrites`, which failed 3 of 3 times without the fix.
