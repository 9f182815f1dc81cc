# K161: `force` restored a superblock with the configuration's shard count

A lead from a review, reproduced by a model.

**Symptom.** After `data_shard_count` was edited, which only `format` is meant to read, `force` of a store without superblocks wrote ones with the wrong shards. The store then counted as damaged.

**Fix.** The count comes from the monitors' view, as for a replaced store. There is no cost.

**Test.** `test_restored_superblock_has_the_shard_count_of_the_volume` fails without the fix.
