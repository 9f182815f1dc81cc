# K330: A mistaken `format` overwrites the target that it did not touch

Found by a model developer.

**How it showed.** With the cluster switched off, two monitors and target-0 were formatted, and target-1 started with an empty data directory. An empty
volume served. When the disks of target-1 and monitor-2 were back, the cluster was `redundant` and had no disks. If target-1 was down or paused instead, the shards waited.

**Cause.** A formatted store counted as proven beside a peer without a store, because the first view has no floor.

**Fix.** Until a shard has had a primary, a target waits for its peer's store. The returning log then exposes the view, as in [K29](K29-format-and-lost-monitors.md).

**Both targets formatted too.** That is a new cluster with the former one's id, and nothing marked a former store as foreign. The [volume id](../history-ids.md#the-volume-id) now does.

**Cost.** A new cluster serves only once both targets are formatted, as the manual has always asked.

**Test.** `test_mistaken_format_does_not_overwrite_an_unmounted_store` and `test_store_of_a_former_cluster_with_the_same_id_is_refused`.
