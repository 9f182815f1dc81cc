# The simulator and its checkers

## Problem

The protocol had been reviewed on paper only. A fault test on real processes takes seconds and does
not repeat. The aim was 100,000 runs of 30 simulated seconds in 20 minutes on 28 cores, which is
0.33 s a run.

## Decisions

The rejected options were not built, so they have no figures.

| question | choice | rejected, and why |
|---|---|---|
| When do clients send? | In bursts that start up to 4 ms before each fault begins or ends | A steady rate: 2,700 requests spread over 30 s would rarely be in flight at a fault |
| How is linearizability checked? | Unique values, and the pairwise test of Gibbons and Korach for each cell; 1.7% of the CPU time | A search over orders: exponential on hot blocks, and lost writes multiply the states |
| What may a fence lose? | An unsaved write orders only the reads of its own epoch and reads that end before the epoch bump | Ignoring all unsaved writes of a fenced epoch: it would miss locks handed on too early (I5) |
| When is the epoch bumped? | When a monitor first sends such a view, read from the simulated network | Polling `status`: too coarse, and blind in a partition. Hooks: test code in production |
| How are invariants removed? | Exact replacements in a copy of the sources | Switches in production code |

Zeros are not unique values, so each read of zeros is matched separately against the trims and the
initial state. That can miss an anomaly that involves only two such reads.

## Measurements

On a shared 32-core virtual machine:

- One seed takes 0.10 to 0.24 s of CPU (seeds 1 to 8). The profile is flat; the event heap leads with 6%.
- At 777472b, seeds 1 to 20,000 took 191 s in 16 processes, and none failed. They covered 724,442
  simulated seconds, 53.5 million successful requests and 94,899 fenced epochs, and reached 129 of
  the 145 counters.
- Never reached: `disk.{catalog_page_added,check_repeated}`,
  `membership.{heartbeat_rejected,monitor_disk_foreign,monitor_forced,peer_rejected}`,
  `nbd.{connection_limit_reached,disconnect_after_partial_reply,reconnect_to_replaced_disk,unidentified_client_refused}`,
  `replication.{repair_failed,resync_stalled}` and
  `store.{checkpoint_waits_for_space,large_batch_metadata,lost_block_installed,segment_prewritten}`.

Mutations at b2c5d27, with the first seed that was reported:

| removed | seed | violation |
|---|---|---|
| I1, the host's lease check | 4 | P4 |
| I4, the target's epoch check | 555 | P3 |
| I5, locks kept until `fenced` | 15 | P1/P2 |
| I9, commit before a downgrade | 4 | P2/P6 |
| I12, waiting for the backup | 12 | P1/P2 |
| I13, the duplicate check of direct requests | 50 | P1/P2 |
| I16, a target's disk proof | 352 | P1/P2 |
| I16, a monitor's catch-up | 16 | two views with one version |
| I19, versions in replay | 2 | P1/P2 |

## What it found

No run of the unmodified code returned wrong data to a client. The `bugs-*.md` files describe the
defects: writes that hung, healthy hosts that were fenced, read errors that reached clients, a
repair without effect, resyncs that never fit, and an override that discarded saved writes.

Linking every module into one program under UBSan also showed that `Superblock`, `Hello`, `Probe`
and `Lifetime` each named two types. The first report looked like a miscompiled coroutine; in fact
the linker had merged the templates of two `Task<Result<Superblock>>`. `scripts/lint` now rejects a
repeated type name.

## Wrong guesses

- Independent faults were expected to cover I16. Without a target's disk proof, 1,500 seeds showed no
  wrong data: the peer was nearly always there to correct the stale disk. The fault now also takes
  the peer down in 40% of the cases. The monitor's mutation then went from seed 816 to seed 16.
- Stores of 8 MiB were meant to stress everything, but they leave hosts so little credit that a
  large write is written through. Some seeds now have 1 GiB.
- A passing seed is not always a correct run. The override bug showed only as a counter that one
  seed in 20,000 reached, because the run itself acted as the operator.
- The fence checker raised two false alarms, and now accepts both cases: a host that stops before it
  has seen its new epoch, and a join that is committed after the joining process has died.
- The mutation of a target's disk proof was caught only by luck, and after a change of the fault mix not
  within about 2,500 seeds: the committed floor exposes every copy that is older than the last report.
  Half of the old copies are now taken just before the failure, and seed 46 catches it.

## Coverage of 100,000 seeds

Seeds 4,000,001 to 4,100,002 at 2c2250e. [promise-check](promise-check.md#the-final-check) has the two
earlier ranges of that size, each of which found a loss of saved writes.

### Paths reached

| counter | total | seeds | counter | total | seeds |
|---|--:|--:|---|--:|--:|
| `application.bit_allocated` | 2,312,136 | 36,211 | `nbd.disk_reopened_before_reconnect` | 29,091 | 11,209 |
| `application.compare_failed` | 1,301,050 | 36,208 | `nbd.exited_client_removed` | 321,258 | 44,242 |
| `application.lock_granted` | 4,853,943 | 36,211 | `nbd.handshake_timeout` | 1,801 | 100 |
| `disk.allocation_waited` | 1,244,335 | 66,723 | `nbd.lock_lost_by_fencing` | 9,082 | 7,258 |
| `disk.batch_found_empty` | 29,497 | 5,670 | `nbd.lock_wait_cancelled` | 1,175,245 | 36,211 |
| `disk.check_repeated` | 2 | 2 | `nbd.lock_wait_cancelled_by_close` | 22,874 | 15,268 |
| `disk.completion_waited_for_lease` | 529,341 | 52,879 | `nbd.operation_failed_by_fencing` | 419,076 | 47,939 |
| `disk.foreign_batch_returned` | 1,745,872 | 88,166 | `nbd.partial_request_aborted` | 1,457 | 1,400 |
| `disk.hole_mapped_concurrently` | 603,590 | 87,583 | `nbd.resume_after_clean_restart` | 34,368 | 12,534 |
| `disk.idle_batch_shrunk` | 390 | 367 | `nbd.stale_after_foreign_open` | 9,588 | 5,842 |
| `disk.interrupted_cleanup_finished` | 1,591 | 1,554 | `nbd.stale_after_lost_epoch` | 661,573 | 71,896 |
| `disk.lock_answer_waited_for_lease` | 4,241 | 3,282 | `nbd.stale_after_takeover` | 846,269 | 44,968 |
| `disk.lock_released_by_close` | 29,641 | 19,869 | `nbd.stale_client_refused` | 2,424,991 | 81,978 |
| `disk.probe_waited_for_client` | 1,149,336 | 98,510 | `nbd.superseded_while_disconnected` | 1,154 | 1,118 |
| `disk.probe_waited_for_revoked_writes` | 36,422 | 20,023 | `replication.background_scrub_completed` | 865,320 | 33,315 |
| `disk.read_barrier` | 298,968 | 38,839 | `replication.backup_log_incompatible` | 4,974 | 1,162 |
| `disk.reservation_reclaimed` | 42,606 | 5,991 | `replication.block_repaired` | 13,750 | 4,190 |
| `disk.shard_full` | 1,303,688 | 12,125 | `replication.commit_withheld` | 883,780 | 24,166 |
| `disk.superseded_write_refused` | 327,387 | 41,640 | `replication.hand_over_abandoned` | 21,074 | 14,854 |
| `disk.takeover_refused` | 424,949 | 43,715 | `replication.hand_over_requested` | 674,588 | 96,311 |
| `disk.takeover_waited_for_requests` | 80,939 | 27,039 | `replication.link_resumed` | 106,752 | 24,823 |
| `disk.volume_full` | 122,723 | 1,822 | `replication.link_silent` | 1,787,679 | 69,921 |
| `disk.writer_superseded` | 289,968 | 39,970 | `replication.proof_superseded` | 2,861 | 635 |
| `disk.writer_takeover` | 1,018,458 | 50,081 | `replication.proven_by_comparison` | 1,232,131 | 100,002 |
| `host.admin_request_failed_by_fencing` | 11,781 | 10,190 | `replication.proven_by_marker` | 764,398 | 72,812 |
| `host.epoch_ended_by_fencing` | 109,353 | 53,903 | `replication.proven_by_primary` | 48,551 | 24,428 |
| `host.leave_ended_by_fencing` | 6 | 6 | `replication.quota_limited_by_peer` | 50,553 | 8,599 |
| `lock.enter_direct_mode` | 3,646,011 | 78,363 | `replication.quota_request_withdrawn` | 357 | 303 |
| `lock.evict` | 23,654,176 | 52,024 | `replication.replica_cleared` | 153,471 | 33,105 |
| `lock.hold` | 7,043,381 | 49,824 | `replication.resync_base_lost` | 2 | 2 |
| `lock.leave_direct_mode` | 2,824,261 | 78,087 | `replication.resync_base_unusable` | 82,685 | 20,631 |
| `lock.recall` | 69,363,517 | 100,002 | `replication.resync_completed` | 1,366,671 | 96,890 |
| `membership.address_announced` | 205,685 | 19,563 | `replication.resync_forwarded` | 963,045 | 43,914 |
| `membership.arbitration_waits_for_peer` | 5,737 | 523 | `replication.resync_interrupted` | 28,243 | 12,071 |
| `membership.campaign` | 305,019 | 100,002 | `replication.resync_out_of_space` | 12,125 | 6,992 |
| `membership.excluded_behind` | 40,537 | 19,425 | `replication.resync_read_superseded` | 48,460 | 21,817 |
| `membership.excluded_by_arbitration` | 96,161 | 29,481 | `replication.resync_waited_for_space` | 178,296 | 12,874 |
| `membership.excluded_disconnected` | 592,205 | 74,642 | `replication.scrub_found_corruption` | 11,949 | 3,443 |
| `membership.excluded_drained` | 104,961 | 20,610 | `replication.scrub_paused_for_writes` | 22,070 | 1,158 |
| `membership.excluded_silent` | 348,103 | 60,890 | `replication.stale_by_marker` | 62,984 | 13,950 |
| `membership.failover_disk_stall` | 13,323 | 5,410 | `replication.stale_primary_rejected` | 42,594 | 22,064 |
| `membership.failover_replaced` | 27 | 20 | `replication.store_replaced` | 28,858 | 24,808 |
| `membership.failover_silent` | 85,604 | 37,458 | `replication.tail_truncated` | 81,505 | 36,750 |
| `membership.failover_unreachable` | 8,756 | 3,650 | `shard.duplicate_direct_request` | 196,388 | 46,903 |
| `membership.fence_awaited` | 87,821 | 51,750 | `shard.duplicate_write` | 447,942 | 75,155 |
| `membership.fence_idle` | 694 | 634 | `shard.grant_after_fence` | 309,910 | 76,330 |
| `membership.fence_requested` | 58,352 | 30,668 | `shard.no_metadata_space` | 67,226 | 3,688 |
| `membership.fence_restarted` | 277,019 | 67,057 | `shard.no_space` | 3,877,920 | 14,895 |
| `membership.fence_unresponsive` | 10,474 | 8,999 | `shard.recall_credit` | 1,232,605 | 37,768 |
| `membership.fenced_by_confirmation` | 50,426 | 29,096 | `shard.reclaim_metadata_space` | 79,305 | 22,101 |
| `membership.fenced_by_lease_expiry` | 383,729 | 83,847 | `shard.reconnect` | 647,092 | 51,537 |
| `membership.hand_over` | 566,917 | 96,280 | `shard.reject_host_epoch` | 719,962 | 34,863 |
| `membership.hand_over_refused` | 103,498 | 41,860 | `shard.reject_shard_epoch` | 121,263 | 10,943 |
| `membership.heartbeat_rejected` | 565,259 | 45,434 | `shard.resume_fencing` | 50,779 | 9,624 |
| `membership.heartbeat_relayed` | 7,725,924 | 99,975 | `shard.wait_for_frozen_quota` | 302,441 | 10,880 |
| `membership.host_epoch_fenced` | 109,359 | 53,906 | `shard.withhold_recovered_write` | 58,398 | 10,242 |
| `membership.host_epoch_missed` | 202 | 193 | `store.batch_replayed` | 50,661,159 | 93,339 |
| `membership.leader_resigned` | 54,803 | 38,751 | `store.block_repaired` | 21,479 | 4,190 |
| `membership.lease_refused` | 1,088,854 | 33,781 | `store.compaction_pass` | 7,652,277 | 15,131 |
| `membership.lease_returned` | 350,108 | 75,804 | `store.compaction_waits_for_space` | 214 | 57 |
| `membership.min_copies_changed` | 89,101 | 30,280 | `store.corrupt_block_compacted` | 7,641 | 1,044 |
| `membership.monitor_disk_empty` | 22,359 | 19,863 | `store.corrupt_block_read` | 70,469 | 5,486 |
| `membership.monitor_disk_old` | 3,850 | 3,712 | `store.corrupt_checkpoint` | 482 | 453 |
| `membership.monitor_disk_unproven` | 236,367 | 66,804 | `store.corrupt_log` | 3,035 | 2,093 |
| `membership.monitor_link_replaced` | 198,518 | 23,049 | `store.log_waits_for_space` | 2,358 | 262 |
| `membership.monitor_link_timeout` | 4,235,823 | 84,748 | `store.pending_record_truncated` | 81,466 | 7,493 |
| `membership.monitor_moved` | 31,100 | 22,859 | `store.previous_sweep_trimmed` | 6,899,689 | 15,192 |
| `membership.monitor_paused` | 24,166 | 19,467 | `store.reinitialized` | 28,828 | 24,808 |
| `membership.monitor_recovered` | 257,719 | 72,335 | `store.root_copy_rewritten` | 10,383 | 8,030 |
| `membership.monitor_slot_torn` | 7,633 | 5,576 | `store.superblock_copy_rewritten` | 641 | 610 |
| `membership.monitor_superseded` | 2,897 | 2,715 | `store.superblock_copy_used` | 296 | 147 |
| `membership.peer_added` | 1,356,961 | 96,890 | `store.sweep_finished` | 15,559,590 | 100,002 |
| `membership.peer_addition_settled` | 8,541 | 2,641 | `store.tail_block_relocated` | 1,075,169 | 14,917 |
| `membership.peer_address_rejected` | 86,244 | 7,352 | `store.tombstone_dropped` | 903,378 | 23,552 |
| `membership.peer_link_replaced` | 4,921 | 3,115 | `store.torn_batch` | 19,297 | 15,873 |
| `membership.peer_link_timeout` | 1,007,831 | 70,829 | `store.unreadable_block` | 11,113 | 2,377 |
| `membership.primary_forced` | 254 | 95 | `store.write_failed` | 33,590 | 22,232 |
| `membership.primary_proven_by_hosts` | 135,893 | 27,497 | `transaction.journal_full` | 43,076 | 7,463 |
| `membership.second_monitor_rejected` | 18,709 | 8,542 | `transaction.replay_applied_delta` | 1,310,598 | 55,048 |
| `membership.second_target_rejected` | 378,070 | 28,178 | `transaction.replay_skipped_delta` | 5,942,840 | 86,041 |
| `membership.served_loop_stuck` | 11,567 | 10,195 | `volume.combine_direct_write` | 790,961 | 63,823 |
| `membership.target_address_rejected` | 198,719 | 24,900 | `volume.credit_refused` | 12,019,730 | 67,648 |
| `membership.target_machine_registered` | 440,200 | 100,002 | `volume.probe_outlived_session` | 24,391 | 12,364 |
| `membership.target_moved` | 34,848 | 25,552 | `volume.read_ahead` | 38,242 | 19,633 |
| `membership.volume_grown` | 51,432 | 28,602 | `volume.resend_write` | 1,389,918 | 94,115 |
| `nbd.client_closed_during_open` | 577,505 | 86,165 | `volume.standby_stream_used` | 3,678,146 | 96,311 |
| `nbd.close_timeout` | 6 | 6 | `volume.throttle` | 7,697,636 | 52,380 |
| `nbd.close_waited_for_promise` | 1,282 | 1,174 | `volume.wait_for_lease` | 1,000,092 | 63,075 |
| `nbd.closed_client_found_by_probe` | 591,836 | 87,451 | `volume.write_through` | 17,264,393 | 36,140 |

### Faults injected

| counter | total | seeds | counter | total | seeds |
|---|--:|--:|---|--:|--:|
| `fault.bit_flips` | 18,541 | 12,281 | `fault.min_copies` | 89,996 | 30,604 |
| `fault.both_disks_stalled` | 3,276 | 3,051 | `fault.new_address` | 69,130 | 39,142 |
| `fault.both_targets_paused` | 3,292 | 3,057 | `fault.new_machine` | 23,943 | 20,829 |
| `fault.brief_pause` | 15,164 | 10,045 | `fault.old_disk` | 37,432 | 28,846 |
| `fault.clean_restart` | 61,434 | 31,511 | `fault.old_machine` | 834 | 785 |
| `fault.clock` | 62,141 | 31,604 | `fault.one_way_cut` | 113,183 | 56,267 |
| `fault.cpu_starvation` | 61,186 | 31,831 | `fault.operator_override` | 95 | 95 |
| `fault.cut` | 217,392 | 74,391 | `fault.pause` | 90,413 | 44,087 |
| `fault.drain` | 47,022 | 29,827 | `fault.pause_thread` | 38,446 | 26,601 |
| `fault.empty_disk` | 20,138 | 17,447 | `fault.power_loss` | 387,242 | 81,230 |
| `fault.failed_reads` | 4,511 | 4,058 | `fault.reset` | 125,382 | 31,872 |
| `fault.failed_writes` | 60,891 | 31,548 | `fault.slow_disk` | 36,556 | 23,326 |
| `fault.fence_command` | 63,365 | 31,665 | `fault.slow_links` | 62,583 | 31,908 |
| `fault.final_power_cycle` | 29,748 | 29,748 | `fault.stalled_disk` | 24,303 | 17,484 |
| `fault.kill` | 306,384 | 64,113 | `fault.volume_growth` | 51,273 | 28,602 |
| `fault.kill_after_stop_timeout` | 857 | 819 |  | |  |
