# K576: Under old monitor disks, a half-resynced store served another disk's data

Found by a tester (a model), on the real programs.

**How it showed.** Power failed during a resync. All monitors returned with disks from before the joiner's exclusion, and the source with a blank or equally old store.
The volume served the joiner's new metadata over its old data, without `force`: a disk returned a deleted disk's blocks, `status` said `redundant`, and `check` passed.
Some commits are then on no disk, which is outside the fault model, but the joiner's store can show that.

**Cause.** The old view lists the joiner as in sync. A resync changes its position only at the end, and nothing looked at its cursor. The exclusion of a backup keeps the shard's epoch, so a finished shard showed no lost view either.

**Fix.**

- A target reports its cursor's position as committed. A later epoch in it shows a lost view, and no shorter log is accepted without `force`.
- A replica that is in sync and has a cursor counts as an old copy, unless an override has followed.
- That alone left the tester's script failing in 6 of 6 runs: the metadata shard had finished before the data shard began. An exclusion from the metadata shard therefore raises `settings_revision`, as a move does, so newer metadata shows the lost view.

**What that left.** A data shard that kept its epoch finishes its whole resync before the metadata shard does, and before any data shard with a new epoch begins. Its cursor is then gone, and nothing shows the lost view.
A second tester (a model) showed it on the real programs in 4 of 4 runs with packet loss on the other shards' connections, and in 0 of 6 without: a disk returned up to 20,480 blocks of another.
Every shard now [logs the view](../history-ids.md#the-logged-view) after an exclusion, which replaces the rise of `settings_revision`. `ResyncUnderOldView.ResyncedDataShardIsNotServedWithOldMetadata` tests it.

**Cost.** One record in each shard for each exclusion.

**Tests.** `ResyncUnderOldView.UnfinishedCopyServesOnlyAfterAnOverride` and `ResyncSafety.ResyncedMetadataShowsThatAViewFromBeforeTheExclusionIsOld` fail without their parts of the fix.
