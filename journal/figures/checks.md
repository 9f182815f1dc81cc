# Runs of the simulator and the fault suite

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

## Results of 30,000 seeds

At commit f3b0ec5, `simulate --seed 92000001 --count 30000 --coverage` has no failure. That does not
exclude rarer bugs: [some earlier ones](../promise-check.md#the-repeated-check) appeared once in
1,000,000 seeds.

| over all seeds | count |
|---|--:|
| simulated hours | 309 |
| faults and operator actions | 667,417 |
| NBD requests checked | 102,769,623 |
| of which successful | 99,588,735 |
| fenced host epochs | 173,163 |
| rollbacks | 8,228 |

No seed reached the following paths, or damaged metadata on both targets, so the random runs say nothing about them:

`disk.catalog_page_added`, `disk.read_set_cleared`, `disk.reader_outdated`,
`disk.second_start_refused`, `disk.write_to_claimed_disk_refused`, `host.leave_ended_by_fencing`,
`membership.drain_cancelled`, `membership.monitor_disk_foreign`, `membership.peer_rejected`,
`nbd.connection_limit_reached`, `nbd.disconnect_after_partial_reply`,
`nbd.disk_released_before_reconnect`, `nbd.reconnect_during_release`,
`nbd.superseded_before_policy_change`, `nbd.unidentified_client_refused`,
`replication.exit_after_store_loss`, `replication.logs_blocked_by_tails`,
`replication.repair_failed`, `replication.resync_stalled`, `shard.stalled_session`,
`shard.write_exceeds_quota`, `store.checkpoint_waits_for_space`, `store.large_batch_metadata`,
`store.lost_block_installed`, `store.segment_prewritten`, `store.superblock_restored`,
`store.unreadable_block_ignored`, `volume.read_ahead_failed`.

## Results

One model-labelled run of commit c9195be, with the default timeouts:

| Run | Faults | Requests | Fences | Violations |
|---|---|--:|--:|---|
| `run-long --seed 300820 --duration 480`: 64 hosts on 10 cores of one overloaded machine for 8 minutes, with the stores in memory | 120, with operator actions and each outage once | 1,103,366 | 289 | None |

This commit has had no run on separate machines. [The journal](../promise-check.md) has the longer runs of
earlier commits.
