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

In the first ranges, no run of the unmodified code returned wrong data to a client; four seeds of the
audit's larger ranges did. The `bugs-*.md` files describe the defects: writes that hung, healthy hosts
that were fenced, read errors that reached clients, a repair without effect, resyncs that never fit,
and an override that discarded saved writes.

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

## Coverage of 1,000,000 seeds

Seeds 22,000,001 to 23,000,000 at a524d52. [promise-check](promise-check.md#the-repeated-check)
has the one failure among them, and the earlier ranges.

### Paths reached

| counter | total | seeds | counter | total | seeds |
|---|--:|--:|---|--:|--:|
| `application.bit_allocated` | 23,341,070 | 360,667 | `nbd.disk_reopened_before_reconnect` | 272,283 | 107,078 |
| `application.compare_failed` | 13,253,089 | 360,618 | `nbd.exited_client_removed` | 3,592,601 | 434,339 |
| `application.lock_granted` | 48,741,107 | 360,667 | `nbd.handshake_timeout` | 17,530 | 1,148 |
| `disk.allocation_waited` | 13,036,595 | 661,090 | `nbd.lock_lost_by_fencing` | 89,218 | 71,257 |
| `disk.batch_found_empty` | 307,471 | 57,691 | `nbd.lock_wait_cancelled` | 11,891,128 | 360,657 |
| `disk.check_repeated` | 17 | 17 | `nbd.lock_wait_cancelled_by_close` | 234,432 | 155,849 |
| `disk.completion_waited_for_lease` | 5,041,801 | 516,495 | `nbd.operation_failed_by_fencing` | 3,987,561 | 468,702 |
| `disk.early_write_back` | 6,522,401 | 801,543 | `nbd.partial_request_aborted` | 14,754 | 14,104 |
| `disk.foreign_batch_returned` | 17,063,187 | 876,292 | `nbd.resume_after_clean_restart` | 323,521 | 120,724 |
| `disk.hole_mapped_concurrently` | 6,015,851 | 874,229 | `nbd.stale_after_foreign_open` | 95,217 | 58,086 |
| `disk.idle_batch_shrunk` | 4,432 | 4,090 | `nbd.stale_after_lost_epoch` | 6,319,270 | 707,853 |
| `disk.interrupted_cleanup_finished` | 15,379 | 15,052 | `nbd.stale_after_takeover` | 12,390,338 | 454,487 |
| `disk.lock_answer_waited_for_lease` | 40,599 | 31,536 | `nbd.stale_client_refused` | 30,786,205 | 814,035 |
| `disk.lock_released_by_close` | 297,561 | 198,907 | `nbd.superseded_while_disconnected` | 16,313 | 15,791 |
| `disk.probe_waited_for_client` | 11,665,101 | 985,639 | `replication.acknowledged_during_backlog` | 1,445,971 | 538,229 |
| `disk.probe_waited_for_revoked_writes` | 534,358 | 252,481 | `replication.background_scrub_completed` | 8,753,514 | 332,540 |
| `disk.read_barrier` | 3,212,944 | 390,103 | `replication.backup_log_incompatible` | 49,406 | 8,528 |
| `disk.refill_hedged` | 640,761 | 157,983 | `replication.block_repaired` | 134,587 | 40,509 |
| `disk.reservation_reclaimed` | 441,656 | 61,000 | `replication.commit_withheld` | 9,255,987 | 236,859 |
| `disk.shard_full` | 14,635,356 | 122,465 | `replication.hand_over_abandoned` | 212,778 | 149,369 |
| `disk.superseded_write_refused` | 5,484,521 | 436,867 | `replication.hand_over_requested` | 6,524,990 | 958,194 |
| `disk.takeover_refused` | 4,506,670 | 438,160 | `replication.link_resumed` | 986,397 | 227,120 |
| `disk.takeover_waited_for_requests` | 1,517,780 | 333,210 | `replication.link_silent` | 17,096,203 | 690,526 |
| `disk.volume_full` | 986,395 | 18,233 | `replication.proof_superseded` | 26,241 | 5,866 |
| `disk.writer_superseded` | 5,116,383 | 420,263 | `replication.proven_by_comparison` | 12,141,025 | 1,000,000 |
| `disk.writer_takeover` | 11,426,046 | 500,215 | `replication.proven_by_marker` | 7,335,122 | 716,470 |
| `host.admin_request_failed_by_fencing` | 113,665 | 99,090 | `replication.proven_by_primary` | 412,278 | 216,718 |
| `host.epoch_ended_by_fencing` | 1,052,048 | 526,766 | `replication.quota_limited_by_peer` | 563,282 | 86,354 |
| `host.leave_ended_by_fencing` | 62 | 62 | `replication.quota_request_withdrawn` | 2,646 | 2,222 |
| `lock.enter_direct_mode` | 37,103,623 | 781,656 | `replication.replica_cleared` | 1,487,184 | 322,458 |
| `lock.evict` | 159,511,995 | 497,201 | `replication.resync_base_lost` | 31 | 31 |
| `lock.hold` | 72,059,184 | 499,461 | `replication.resync_base_unusable` | 787,915 | 197,077 |
| `lock.leave_direct_mode` | 28,876,579 | 779,538 | `replication.resync_completed` | 13,256,986 | 964,496 |
| `lock.recall` | 670,023,041 | 1,000,000 | `replication.resync_forwarded` | 9,395,182 | 426,421 |
| `membership.address_announced` | 2,002,481 | 190,003 | `replication.resync_interrupted` | 272,581 | 116,212 |
| `membership.arbitration_waits_for_link` | 9,107,475 | 544,443 | `replication.resync_out_of_space` | 120,283 | 69,528 |
| `membership.arbitration_waits_for_peer` | 44,942 | 4,179 | `replication.resync_read_superseded` | 465,048 | 212,967 |
| `membership.campaign` | 3,006,240 | 1,000,000 | `replication.resync_waited_for_space` | 1,753,202 | 128,424 |
| `membership.excluded_behind` | 305,402 | 165,272 | `replication.scrub_found_corruption` | 115,957 | 32,981 |
| `membership.excluded_by_arbitration` | 854,597 | 262,472 | `replication.scrub_paused_for_writes` | 248,452 | 12,399 |
| `membership.excluded_disconnected` | 5,730,543 | 735,878 | `replication.stale_by_marker` | 605,524 | 134,082 |
| `membership.excluded_drained` | 1,015,547 | 200,267 | `replication.stale_primary_rejected` | 411,492 | 215,624 |
| `membership.excluded_silent` | 3,445,521 | 607,429 | `replication.store_replaced` | 278,943 | 240,784 |
| `membership.failover_disk_stall` | 150,069 | 59,079 | `replication.tail_truncated` | 778,554 | 356,238 |
| `membership.failover_replaced` | 352 | 219 | `shard.duplicate_direct_request` | 1,880,377 | 460,036 |
| `membership.failover_silent` | 846,292 | 372,319 | `shard.duplicate_write` | 4,362,731 | 739,243 |
| `membership.failover_unreachable` | 82,336 | 34,301 | `shard.grant_after_fence` | 2,941,298 | 751,479 |
| `membership.fence_awaited` | 837,845 | 502,383 | `shard.no_metadata_space` | 715,238 | 37,645 |
| `membership.fence_idle` | 7,228 | 6,631 | `shard.no_space` | 39,872,022 | 149,758 |
| `membership.fence_requested` | 562,960 | 300,699 | `shard.recall_credit` | 8,442,892 | 378,490 |
| `membership.fence_restarted` | 2,711,450 | 666,002 | `shard.reclaim_metadata_space` | 791,576 | 219,818 |
| `membership.fence_unresponsive` | 98,873 | 84,991 | `shard.reconnect` | 6,322,170 | 506,343 |
| `membership.fenced_by_confirmation` | 485,346 | 285,361 | `shard.reject_host_epoch` | 7,075,576 | 341,306 |
| `membership.fenced_by_lease_expiry` | 3,731,231 | 831,045 | `shard.reject_shard_epoch` | 949,612 | 102,834 |
| `membership.hand_over` | 5,521,855 | 957,932 | `shard.resume_fencing` | 466,126 | 89,811 |
| `membership.hand_over_refused` | 953,067 | 396,827 | `shard.wait_for_frozen_quota` | 2,483,018 | 96,107 |
| `membership.heartbeat_rejected` | 7,396,740 | 509,561 | `shard.withhold_recovered_write` | 559,547 | 99,212 |
| `membership.heartbeat_relayed` | 75,460,466 | 999,676 | `store.batch_replayed` | 505,356,611 | 928,592 |
| `membership.host_epoch_fenced` | 1,052,110 | 526,777 | `store.block_repaired` | 213,363 | 40,509 |
| `membership.host_epoch_missed` | 1,712 | 1,669 | `store.compaction_pass` | 78,953,295 | 152,094 |
| `membership.known_commit_saved` | 7,425,500 | 931,545 | `store.compaction_waits_for_space` | 1,527 | 493 |
| `membership.leader_resigned` | 523,324 | 375,894 | `store.corrupt_block_compacted` | 80,807 | 10,521 |
| `membership.lease_refused` | 11,103,237 | 328,805 | `store.corrupt_block_read` | 706,003 | 53,658 |
| `membership.lease_returned` | 3,357,282 | 746,381 | `store.corrupt_checkpoint` | 4,241 | 3,931 |
| `membership.min_copies_changed` | 848,244 | 292,958 | `store.corrupt_log` | 28,900 | 19,679 |
| `membership.monitor_disk_empty` | 217,344 | 193,676 | `store.log_waits_for_space` | 18,599 | 2,603 |
| `membership.monitor_disk_old` | 36,965 | 35,645 | `store.pending_record_truncated` | 767,779 | 72,391 |
| `membership.monitor_disk_unproven` | 2,300,613 | 660,012 | `store.previous_sweep_trimmed` | 71,034,430 | 152,769 |
| `membership.monitor_link_replaced` | 1,916,657 | 224,190 | `store.reinitialized` | 278,674 | 240,784 |
| `membership.monitor_link_timeout` | 40,788,731 | 838,801 | `store.root_copy_rewritten` | 99,851 | 77,125 |
| `membership.monitor_moved` | 298,012 | 222,402 | `store.superblock_copy_rewritten` | 6,043 | 5,737 |
| `membership.monitor_paused` | 227,368 | 184,823 | `store.superblock_copy_used` | 3,048 | 1,522 |
| `membership.monitor_recovered` | 2,510,625 | 715,694 | `store.sweep_finished` | 159,008,844 | 1,000,000 |
| `membership.monitor_slot_torn` | 72,262 | 53,223 | `store.tail_block_relocated` | 10,857,627 | 149,964 |
| `membership.monitor_superseded` | 26,693 | 24,966 | `store.tombstone_dropped` | 9,286,693 | 239,115 |
| `membership.peer_added` | 13,155,992 | 964,496 | `store.torn_batch` | 185,178 | 153,745 |
| `membership.peer_addition_settled` | 83,315 | 26,156 | `store.unreadable_block` | 118,578 | 23,927 |
| `membership.peer_address_rejected` | 1,059,393 | 71,567 | `store.write_failed` | 323,135 | 216,103 |
| `membership.peer_link_replaced` | 45,781 | 29,212 | `transaction.journal_full` | 450,751 | 75,780 |
| `membership.peer_link_timeout` | 9,679,192 | 695,755 | `transaction.replay_applied_delta` | 11,299,676 | 550,258 |
| `membership.primary_forced` | 2,799 | 1,036 | `transaction.replay_skipped_delta` | 59,570,165 | 857,695 |
| `membership.primary_proven_by_hosts` | 1,367,804 | 279,185 | `volume.combine_direct_write` | 7,908,531 | 638,941 |
| `membership.second_monitor_rejected` | 284,803 | 104,330 | `volume.credit_refused` | 120,602,060 | 678,132 |
| `membership.second_target_rejected` | 5,346,198 | 364,026 | `volume.flood_window` | 153,020 | 1,536 |
| `membership.served_loop_stuck` | 111,812 | 98,674 | `volume.probe_outlived_session` | 253,471 | 126,376 |
| `membership.target_address_rejected` | 2,282,544 | 243,889 | `volume.read_ahead` | 368,047 | 188,375 |
| `membership.target_machine_registered` | 4,336,008 | 1,000,000 | `volume.recall_queued` | 258,625 | 62,382 |
| `membership.target_moved` | 337,327 | 249,849 | `volume.resend_write` | 13,239,086 | 935,396 |
| `membership.volume_grown` | 494,760 | 280,626 | `volume.standby_stream_used` | 35,785,176 | 958,113 |
| `nbd.client_closed_during_open` | 5,779,773 | 860,240 | `volume.throttle` | 75,068,754 | 522,475 |
| `nbd.close_timeout` | 20 | 20 | `volume.wait_for_lease` | 9,721,488 | 621,063 |
| `nbd.close_waited_for_promise` | 12,520 | 11,604 | `volume.write_through` | 174,063,972 | 352,730 |
| `nbd.closed_client_found_by_probe` | 5,946,888 | 874,488 |  | | |

### Faults injected

| counter | total | seeds | counter | total | seeds |
|---|--:|--:|---|--:|--:|
| `fault.bit_flips` | 178,177 | 119,093 | `fault.kill_after_stop_timeout` | 8,604 | 8,135 |
| `fault.both_disks_stalled` | 31,750 | 29,598 | `fault.min_copies` | 857,454 | 296,186 |
| `fault.both_targets_paused` | 32,094 | 29,799 | `fault.new_address` | 671,681 | 384,670 |
| `fault.brief_pause` | 145,562 | 96,548 | `fault.new_machine` | 232,623 | 202,913 |
| `fault.clean_restart` | 590,396 | 308,453 | `fault.old_disk` | 361,832 | 282,038 |
| `fault.clock` | 599,057 | 311,112 | `fault.old_machine` | 7,539 | 7,199 |
| `fault.cpu_starvation` | 582,911 | 309,789 | `fault.one_way_cut` | 1,081,592 | 552,066 |
| `fault.cut` | 2,074,679 | 735,972 | `fault.operator_override` | 1,036 | 1,036 |
| `fault.drain` | 449,599 | 290,296 | `fault.pause` | 860,619 | 429,495 |
| `fault.empty_disk` | 195,036 | 170,141 | `fault.pause_thread` | 369,119 | 257,705 |
| `fault.failed_reads` | 44,680 | 39,837 | `fault.power_loss` | 3,688,473 | 803,206 |
| `fault.failed_writes` | 584,946 | 308,444 | `fault.reset` | 1,200,880 | 311,520 |
| `fault.fence_command` | 611,902 | 310,559 | `fault.slow_disk` | 347,941 | 226,984 |
| `fault.final_power_cycle` | 300,632 | 300,632 | `fault.slow_links` | 593,803 | 311,610 |
| `fault.follower_disks_stalled` | 586,716 | 311,866 | `fault.stalled_disk` | 232,130 | 169,962 |
| `fault.kill` | 2,916,713 | 631,482 | `fault.volume_growth` | 493,269 | 280,626 |
