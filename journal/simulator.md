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

Seeds 20,000,001 to 21,000,000 at 5be06b1. [promise-check](promise-check.md#the-check-after-the-last-fix)
has the one failure among them, and the earlier ranges.

### Paths reached

| counter | total | seeds | counter | total | seeds |
|---|--:|--:|---|--:|--:|
| `application.bit_allocated` | 23,309,805 | 360,970 | `nbd.disk_reopened_before_reconnect` | 274,301 | 107,411 |
| `application.compare_failed` | 13,239,229 | 360,912 | `nbd.exited_client_removed` | 3,593,044 | 434,386 |
| `application.lock_granted` | 48,682,595 | 360,970 | `nbd.handshake_timeout` | 17,428 | 1,150 |
| `disk.allocation_waited` | 12,926,390 | 660,044 | `nbd.lock_lost_by_fencing` | 88,404 | 70,743 |
| `disk.batch_found_empty` | 299,607 | 57,051 | `nbd.lock_wait_cancelled` | 11,878,340 | 360,960 |
| `disk.check_repeated` | 22 | 22 | `nbd.lock_wait_cancelled_by_close` | 235,020 | 155,950 |
| `disk.completion_waited_for_lease` | 5,035,036 | 516,509 | `nbd.operation_failed_by_fencing` | 3,970,727 | 468,096 |
| `disk.early_write_back` | 6,509,008 | 800,647 | `nbd.partial_request_aborted` | 14,551 | 13,883 |
| `disk.foreign_batch_returned` | 17,010,565 | 876,016 | `nbd.resume_after_clean_restart` | 326,141 | 121,171 |
| `disk.hole_mapped_concurrently` | 6,005,508 | 873,442 | `nbd.stale_after_foreign_open` | 96,578 | 58,714 |
| `disk.idle_batch_shrunk` | 4,453 | 4,089 | `nbd.stale_after_lost_epoch` | 6,294,149 | 706,687 |
| `disk.interrupted_cleanup_finished` | 15,064 | 14,721 | `nbd.stale_after_takeover` | 12,362,240 | 454,372 |
| `disk.lock_answer_waited_for_lease` | 40,825 | 31,668 | `nbd.stale_client_refused` | 30,699,379 | 813,131 |
| `disk.lock_released_by_close` | 298,919 | 199,557 | `nbd.superseded_while_disconnected` | 16,447 | 15,882 |
| `disk.probe_waited_for_client` | 11,678,976 | 985,778 | `replication.acknowledged_during_backlog` | 1,447,888 | 538,114 |
| `disk.probe_waited_for_revoked_writes` | 534,342 | 252,368 | `replication.background_scrub_completed` | 8,751,557 | 332,378 |
| `disk.read_barrier` | 3,207,090 | 389,690 | `replication.backup_log_incompatible` | 49,570 | 8,632 |
| `disk.refill_hedged` | 636,562 | 156,350 | `replication.block_repaired` | 133,103 | 40,337 |
| `disk.reservation_reclaimed` | 433,050 | 60,626 | `replication.commit_withheld` | 9,283,339 | 237,132 |
| `disk.shard_full` | 14,469,852 | 122,077 | `replication.hand_over_abandoned` | 212,963 | 148,896 |
| `disk.superseded_write_refused` | 5,476,195 | 436,721 | `replication.hand_over_requested` | 6,520,301 | 957,635 |
| `disk.takeover_refused` | 4,498,947 | 438,129 | `replication.link_resumed` | 985,434 | 226,934 |
| `disk.takeover_waited_for_requests` | 1,516,821 | 333,096 | `replication.link_silent` | 17,109,584 | 689,094 |
| `disk.volume_full` | 1,108,214 | 18,010 | `replication.proof_superseded` | 26,047 | 5,816 |
| `disk.writer_superseded` | 5,102,700 | 420,637 | `replication.proven_by_comparison` | 12,127,143 | 1,000,000 |
| `disk.writer_takeover` | 11,407,070 | 499,863 | `replication.proven_by_marker` | 7,334,934 | 716,796 |
| `host.admin_request_failed_by_fencing` | 113,633 | 99,204 | `replication.proven_by_primary` | 411,115 | 216,368 |
| `host.epoch_ended_by_fencing` | 1,046,610 | 525,877 | `replication.quota_limited_by_peer` | 562,505 | 86,787 |
| `host.leave_ended_by_fencing` | 57 | 57 | `replication.quota_request_withdrawn` | 2,775 | 2,290 |
| `lock.enter_direct_mode` | 36,968,530 | 781,036 | `replication.replica_cleared` | 1,485,922 | 322,718 |
| `lock.evict` | 164,951,219 | 498,019 | `replication.resync_base_lost` | 29 | 29 |
| `lock.hold` | 71,987,411 | 499,007 | `replication.resync_base_unusable` | 787,766 | 197,163 |
| `lock.leave_direct_mode` | 28,785,259 | 778,856 | `replication.resync_completed` | 13,244,593 | 964,106 |
| `lock.recall` | 676,908,451 | 1,000,000 | `replication.resync_forwarded` | 9,323,226 | 427,057 |
| `membership.address_announced` | 1,995,812 | 190,800 | `replication.resync_interrupted` | 271,494 | 116,142 |
| `membership.arbitration_waits_for_link` | 9,103,293 | 542,816 | `replication.resync_out_of_space` | 120,646 | 69,578 |
| `membership.arbitration_waits_for_peer` | 43,761 | 4,048 | `replication.resync_read_superseded` | 466,876 | 213,357 |
| `membership.campaign` | 3,007,550 | 1,000,000 | `replication.resync_waited_for_space` | 1,751,053 | 128,899 |
| `membership.excluded_behind` | 305,403 | 165,506 | `replication.scrub_found_corruption` | 114,557 | 32,949 |
| `membership.excluded_by_arbitration` | 857,799 | 262,848 | `replication.scrub_paused_for_writes` | 247,671 | 12,387 |
| `membership.excluded_disconnected` | 5,730,917 | 736,408 | `replication.stale_by_marker` | 604,471 | 134,083 |
| `membership.excluded_drained` | 1,017,925 | 200,798 | `replication.stale_primary_rejected` | 411,043 | 215,908 |
| `membership.excluded_silent` | 3,429,927 | 605,647 | `replication.store_replaced` | 278,759 | 240,607 |
| `membership.failover_disk_stall` | 149,858 | 58,734 | `replication.tail_truncated` | 776,551 | 355,766 |
| `membership.failover_replaced` | 306 | 210 | `shard.duplicate_direct_request` | 1,879,321 | 459,374 |
| `membership.failover_silent` | 842,937 | 371,001 | `shard.duplicate_write` | 4,355,533 | 739,625 |
| `membership.failover_unreachable` | 82,276 | 34,141 | `shard.grant_after_fence` | 2,928,261 | 751,325 |
| `membership.fence_awaited` | 836,293 | 502,085 | `shard.no_metadata_space` | 713,805 | 37,957 |
| `membership.fence_idle` | 7,371 | 6,711 | `shard.no_space` | 39,867,517 | 150,158 |
| `membership.fence_requested` | 557,649 | 299,439 | `shard.recall_credit` | 8,397,217 | 378,577 |
| `membership.fence_restarted` | 2,701,424 | 665,335 | `shard.reclaim_metadata_space` | 788,775 | 219,156 |
| `membership.fence_unresponsive` | 98,262 | 84,686 | `shard.reconnect` | 6,331,212 | 506,421 |
| `membership.fenced_by_confirmation` | 482,444 | 284,599 | `shard.reject_host_epoch` | 7,062,243 | 340,348 |
| `membership.fenced_by_lease_expiry` | 3,717,105 | 830,573 | `shard.reject_shard_epoch` | 961,946 | 102,526 |
| `membership.hand_over` | 5,517,181 | 957,406 | `shard.resume_fencing` | 466,642 | 89,160 |
| `membership.hand_over_refused` | 952,980 | 396,531 | `shard.wait_for_frozen_quota` | 2,500,330 | 96,241 |
| `membership.heartbeat_rejected` | 7,382,655 | 509,102 | `shard.withhold_recovered_write` | 562,125 | 99,788 |
| `membership.heartbeat_relayed` | 75,594,919 | 999,712 | `store.batch_replayed` | 504,906,040 | 928,257 |
| `membership.host_epoch_fenced` | 1,046,667 | 525,887 | `store.block_repaired` | 211,540 | 40,337 |
| `membership.host_epoch_missed` | 1,720 | 1,673 | `store.compaction_pass` | 79,104,538 | 152,402 |
| `membership.known_commit_saved` | 7,418,202 | 931,197 | `store.compaction_waits_for_space` | 1,503 | 491 |
| `membership.leader_resigned` | 522,044 | 374,796 | `store.corrupt_block_compacted` | 78,294 | 10,480 |
| `membership.lease_refused` | 11,080,379 | 328,444 | `store.corrupt_block_read` | 699,039 | 53,381 |
| `membership.lease_returned` | 3,360,780 | 746,576 | `store.corrupt_checkpoint` | 4,300 | 3,971 |
| `membership.min_copies_changed` | 849,343 | 293,244 | `store.corrupt_log` | 28,750 | 19,509 |
| `membership.monitor_disk_empty` | 216,249 | 192,770 | `store.log_waits_for_space` | 18,083 | 2,561 |
| `membership.monitor_disk_old` | 36,889 | 35,513 | `store.pending_record_truncated` | 762,948 | 71,666 |
| `membership.monitor_disk_unproven` | 2,297,211 | 659,407 | `store.previous_sweep_trimmed` | 71,185,790 | 153,085 |
| `membership.monitor_link_replaced` | 1,914,711 | 224,763 | `store.reinitialized` | 278,501 | 240,607 |
| `membership.monitor_link_timeout` | 40,801,089 | 838,607 | `store.root_copy_rewritten` | 99,287 | 76,738 |
| `membership.monitor_moved` | 298,298 | 222,962 | `store.superblock_copy_rewritten` | 6,152 | 5,819 |
| `membership.monitor_paused` | 227,670 | 185,347 | `store.superblock_copy_used` | 3,076 | 1,530 |
| `membership.monitor_recovered` | 2,505,759 | 715,189 | `store.sweep_finished` | 159,092,922 | 1,000,000 |
| `membership.monitor_slot_torn` | 72,335 | 53,456 | `store.tail_block_relocated` | 10,875,183 | 150,367 |
| `membership.monitor_superseded` | 26,431 | 24,704 | `store.tombstone_dropped` | 9,264,903 | 239,077 |
| `membership.peer_added` | 13,143,280 | 964,106 | `store.torn_batch` | 184,768 | 153,375 |
| `membership.peer_addition_settled` | 84,640 | 26,401 | `store.unreadable_block` | 116,002 | 23,831 |
| `membership.peer_address_rejected` | 1,080,083 | 72,076 | `store.write_failed` | 324,140 | 216,507 |
| `membership.peer_link_replaced` | 46,586 | 29,713 | `transaction.journal_full` | 452,960 | 76,039 |
| `membership.peer_link_timeout` | 9,686,466 | 694,896 | `transaction.replay_applied_delta` | 11,201,327 | 548,389 |
| `membership.primary_forced` | 2,731 | 1,058 | `transaction.replay_skipped_delta` | 59,258,593 | 857,232 |
| `membership.primary_proven_by_hosts` | 1,366,549 | 279,615 | `volume.combine_direct_write` | 7,904,278 | 638,518 |
| `membership.second_monitor_rejected` | 280,575 | 103,297 | `volume.credit_refused` | 120,434,417 | 678,155 |
| `membership.second_target_rejected` | 5,327,696 | 363,446 | `volume.flood_window` | 151,358 | 1,531 |
| `membership.served_loop_stuck` | 111,870 | 98,737 | `volume.probe_outlived_session` | 255,181 | 127,607 |
| `membership.target_address_rejected` | 2,282,734 | 243,956 | `volume.read_ahead` | 368,215 | 188,697 |
| `membership.target_machine_registered` | 4,331,484 | 1,000,000 | `volume.recall_queued` | 263,093 | 62,030 |
| `membership.target_moved` | 337,071 | 249,565 | `volume.resend_write` | 13,226,024 | 935,515 |
| `membership.volume_grown` | 495,819 | 281,143 | `volume.standby_stream_used` | 35,717,364 | 957,536 |
| `nbd.client_closed_during_open` | 5,781,356 | 859,728 | `volume.throttle` | 75,114,170 | 522,152 |
| `nbd.close_timeout` | 16 | 16 | `volume.wait_for_lease` | 9,714,143 | 620,324 |
| `nbd.close_waited_for_promise` | 12,769 | 11,746 | `volume.write_through` | 174,247,282 | 352,667 |
| `nbd.closed_client_found_by_probe` | 5,946,941 | 874,204 |  | | |

### Faults injected

| counter | total | seeds | counter | total | seeds |
|---|--:|--:|---|--:|--:|
| `fault.bit_flips` | 177,400 | 118,858 | `fault.kill_after_stop_timeout` | 8,713 | 8,219 |
| `fault.both_disks_stalled` | 32,202 | 29,909 | `fault.min_copies` | 858,680 | 296,434 |
| `fault.both_targets_paused` | 32,350 | 30,020 | `fault.new_address` | 672,214 | 385,311 |
| `fault.brief_pause` | 146,456 | 97,195 | `fault.new_machine` | 231,202 | 202,139 |
| `fault.clean_restart` | 593,155 | 308,996 | `fault.old_disk` | 362,289 | 282,527 |
| `fault.clock` | 598,537 | 310,788 | `fault.old_machine` | 7,369 | 7,069 |
| `fault.cpu_starvation` | 581,598 | 309,889 | `fault.one_way_cut` | 1,082,587 | 551,654 |
| `fault.cut` | 2,077,625 | 736,251 | `fault.operator_override` | 1,058 | 1,058 |
| `fault.drain` | 449,829 | 290,700 | `fault.pause` | 859,832 | 429,752 |
| `fault.empty_disk` | 194,982 | 169,905 | `fault.pause_thread` | 367,833 | 256,779 |
| `fault.failed_reads` | 44,541 | 39,745 | `fault.power_loss` | 3,677,851 | 803,073 |
| `fault.failed_writes` | 586,070 | 308,804 | `fault.reset` | 1,193,506 | 310,572 |
| `fault.fence_command` | 606,064 | 309,592 | `fault.slow_disk` | 347,472 | 226,573 |
| `fault.final_power_cycle` | 299,987 | 299,987 | `fault.slow_links` | 592,237 | 311,644 |
| `fault.follower_disks_stalled` | 588,961 | 312,616 | `fault.stalled_disk` | 231,600 | 169,592 |
| `fault.kill` | 2,916,896 | 632,137 | `fault.volume_growth` | 494,404 | 281,143 |
