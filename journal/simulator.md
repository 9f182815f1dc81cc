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

## Coverage of 100,000 seeds

Seeds 30,000,001 to 30,100,000 at aed6d1c, of which none failed.
[promise-check](promise-check.md) has the earlier ranges. At aed6d1c this file has the coverage of
1,000,000 seeds of a524d52, which reached no other path.

### Paths reached

| counter | total | seeds | counter | total | seeds |
|---|--:|--:|---|--:|--:|
| `application.bit_allocated` | 2,343,813 | 36,266 | `nbd.disk_reopened_before_reconnect` | 27,009 | 10,690 |
| `application.compare_failed` | 1,335,181 | 36,262 | `nbd.exited_client_removed` | 366,002 | 43,522 |
| `application.lock_granted` | 4,909,366 | 36,266 | `nbd.handshake_timeout` | 1,365 | 100 |
| `disk.allocation_waited` | 1,302,665 | 65,429 | `nbd.lock_lost_by_fencing` | 8,936 | 7,115 |
| `disk.batch_found_empty` | 31,096 | 5,730 | `nbd.lock_wait_cancelled` | 1,194,999 | 36,266 |
| `disk.check_repeated` | 1 | 1 | `nbd.lock_wait_cancelled_by_close` | 23,677 | 15,665 |
| `disk.completion_waited_for_lease` | 505,199 | 51,634 | `nbd.operation_failed_by_fencing` | 397,295 | 46,777 |
| `disk.early_write_back` | 645,159 | 79,889 | `nbd.partial_request_aborted` | 1,450 | 1,373 |
| `disk.foreign_batch_returned` | 1,717,598 | 87,717 | `nbd.resume_after_clean_restart` | 32,248 | 12,056 |
| `disk.hole_mapped_concurrently` | 602,494 | 87,496 | `nbd.stale_after_foreign_open` | 9,746 | 5,871 |
| `disk.idle_batch_shrunk` | 442 | 408 | `nbd.stale_after_lost_epoch` | 634,958 | 70,935 |
| `disk.interrupted_cleanup_finished` | 1,565 | 1,540 | `nbd.stale_after_takeover` | 1,238,313 | 45,483 |
| `disk.lock_answer_waited_for_lease` | 4,112 | 3,169 | `nbd.stale_client_refused` | 3,086,293 | 81,415 |
| `disk.lock_released_by_close` | 30,233 | 20,142 | `nbd.superseded_while_disconnected` | 1,678 | 1,631 |
| `disk.probe_waited_for_client` | 1,170,010 | 98,527 | `replication.acknowledged_during_backlog` | 144,301 | 53,668 |
| `disk.probe_waited_for_revoked_writes` | 52,931 | 25,112 | `replication.background_scrub_completed` | 884,939 | 33,445 |
| `disk.read_barrier` | 320,561 | 38,888 | `replication.backup_log_incompatible` | 4,297 | 884 |
| `disk.refill_hedged` | 60,054 | 15,628 | `replication.block_repaired` | 13,407 | 4,036 |
| `disk.reservation_reclaimed` | 44,611 | 6,084 | `replication.commit_withheld` | 1,100,142 | 23,751 |
| `disk.shard_full` | 1,466,269 | 12,250 | `replication.hand_over_abandoned` | 21,203 | 14,949 |
| `disk.superseded_write_refused` | 547,706 | 43,739 | `replication.hand_over_requested` | 654,193 | 95,788 |
| `disk.takeover_refused` | 450,205 | 43,863 | `replication.link_resumed` | 98,424 | 22,608 |
| `disk.takeover_waited_for_requests` | 152,986 | 33,442 | `replication.link_silent` | 1,715,754 | 69,210 |
| `disk.volume_full` | 99,427 | 1,828 | `replication.proof_superseded` | 2,520 | 577 |
| `disk.writer_superseded` | 512,604 | 42,175 | `replication.proven_by_comparison` | 1,214,335 | 100,000 |
| `disk.writer_takeover` | 1,143,265 | 50,007 | `replication.proven_by_marker` | 735,706 | 71,573 |
| `host.admin_request_failed_by_fencing` | 11,365 | 9,987 | `replication.proven_by_primary` | 40,759 | 21,751 |
| `host.epoch_ended_by_fencing` | 104,782 | 52,652 | `replication.quota_limited_by_peer` | 57,331 | 8,693 |
| `host.leave_ended_by_fencing` | 5 | 5 | `replication.quota_raise_interrupted` | 481 | 458 |
| `lock.enter_direct_mode` | 3,692,578 | 78,159 | `replication.quota_request_withdrawn` | 173 | 152 |
| `lock.evict` | 15,923,694 | 49,878 | `replication.replica_cleared` | 149,642 | 32,317 |
| `lock.hold` | 7,071,686 | 50,311 | `replication.resync_base_lost` | 5 | 5 |
| `lock.leave_direct_mode` | 2,885,717 | 77,960 | `replication.resync_base_unusable` | 79,498 | 19,855 |
| `lock.recall` | 66,289,989 | 100,000 | `replication.resync_completed` | 1,329,096 | 96,436 |
| `membership.address_announced` | 197,383 | 18,984 | `replication.resync_forwarded` | 959,947 | 42,770 |
| `membership.arbitration_waits_for_link` | 912,525 | 54,392 | `replication.resync_interrupted` | 27,120 | 11,702 |
| `membership.arbitration_waits_for_peer` | 4,625 | 416 | `replication.resync_out_of_space` | 12,143 | 7,048 |
| `membership.campaign` | 300,626 | 100,000 | `replication.resync_read_superseded` | 46,565 | 21,269 |
| `membership.excluded_behind` | 31,434 | 16,954 | `replication.resync_waited_for_space` | 174,692 | 12,907 |
| `membership.excluded_by_arbitration` | 85,067 | 26,291 | `replication.scrub_found_corruption` | 11,498 | 3,287 |
| `membership.excluded_disconnected` | 574,263 | 73,628 | `replication.scrub_paused_for_writes` | 24,767 | 1,262 |
| `membership.excluded_drained` | 102,518 | 20,192 | `replication.stale_by_marker` | 60,060 | 13,333 |
| `membership.excluded_silent` | 345,681 | 60,829 | `replication.stale_primary_rejected` | 41,249 | 21,602 |
| `membership.exclusion_withdrawn` | 490 | 289 | `replication.store_replaced` | 28,026 | 24,171 |
| `membership.failover_disk_stall` | 14,616 | 5,735 | `replication.tail_truncated` | 76,747 | 35,439 |
| `membership.failover_replaced` | 36 | 24 | `shard.duplicate_direct_request` | 191,503 | 46,301 |
| `membership.failover_silent` | 85,939 | 37,461 | `shard.duplicate_write` | 434,055 | 73,886 |
| `membership.failover_unreachable` | 7,989 | 3,371 | `shard.grant_after_fence` | 294,222 | 75,274 |
| `membership.fence_awaited` | 84,230 | 50,506 | `shard.no_metadata_space` | 72,125 | 3,868 |
| `membership.fence_idle` | 722 | 661 | `shard.no_space` | 4,025,873 | 15,074 |
| `membership.fence_requested` | 55,819 | 29,984 | `shard.recall_credit` | 853,955 | 38,244 |
| `membership.fence_restarted` | 271,978 | 66,571 | `shard.reclaim_metadata_space` | 80,104 | 22,087 |
| `membership.fence_unresponsive` | 9,815 | 8,469 | `shard.reconnect` | 634,798 | 50,523 |
| `membership.fenced_by_confirmation` | 48,132 | 28,448 | `shard.reject_host_epoch` | 700,801 | 33,899 |
| `membership.fenced_by_lease_expiry` | 374,243 | 83,283 | `shard.reject_shard_epoch` | 108,609 | 10,534 |
| `membership.hand_over` | 553,181 | 95,760 | `shard.resume_fencing` | 46,851 | 8,993 |
| `membership.hand_over_refused` | 95,939 | 39,707 | `shard.wait_for_frozen_quota` | 256,856 | 9,938 |
| `membership.heartbeat_rejected` | 741,723 | 50,987 | `shard.withhold_recovered_write` | 57,196 | 10,149 |
| `membership.heartbeat_relayed` | 7,585,784 | 99,972 | `store.batch_replayed` | 50,321,278 | 92,874 |
| `membership.host_epoch_fenced` | 104,787 | 52,654 | `store.block_repaired` | 21,118 | 4,036 |
| `membership.host_epoch_missed` | 179 | 171 | `store.compaction_pass` | 7,943,160 | 15,282 |
| `membership.known_commit_saved` | 704,877 | 92,309 | `store.compaction_waits_for_space` | 162 | 60 |
| `membership.leader_resigned` | 52,056 | 37,526 | `store.corrupt_block_compacted` | 8,134 | 1,049 |
| `membership.lease_refused` | 1,110,353 | 32,969 | `store.corrupt_block_read` | 69,770 | 5,305 |
| `membership.lease_returned` | 336,844 | 74,912 | `store.corrupt_checkpoint` | 486 | 462 |
| `membership.min_copies_changed` | 85,345 | 29,438 | `store.corrupt_log` | 2,770 | 1,915 |
| `membership.monitor_disk_empty` | 21,720 | 19,380 | `store.log_waits_for_space` | 1,818 | 261 |
| `membership.monitor_disk_old` | 3,709 | 3,566 | `store.pending_record_truncated` | 75,499 | 7,071 |
| `membership.monitor_disk_unproven` | 230,285 | 65,949 | `store.previous_sweep_trimmed` | 7,131,696 | 15,355 |
| `membership.monitor_link_replaced` | 192,901 | 22,390 | `store.reinitialized` | 28,002 | 24,171 |
| `membership.monitor_link_timeout` | 4,094,333 | 84,083 | `store.root_copy_rewritten` | 10,021 | 7,689 |
| `membership.monitor_moved` | 29,725 | 22,197 | `store.superblock_copy_rewritten` | 611 | 573 |
| `membership.monitor_paused` | 22,921 | 18,733 | `store.superblock_copy_used` | 330 | 164 |
| `membership.monitor_recovered` | 251,238 | 71,525 | `store.sweep_finished` | 15,987,204 | 100,000 |
| `membership.monitor_slot_torn` | 7,398 | 5,459 | `store.tail_block_relocated` | 1,088,420 | 15,090 |
| `membership.monitor_superseded` | 2,648 | 2,493 | `store.tombstone_dropped` | 929,084 | 23,960 |
| `membership.peer_added` | 1,319,468 | 96,436 | `store.torn_batch` | 18,226 | 15,269 |
| `membership.peer_addition_settled` | 7,996 | 2,540 | `store.unreadable_block` | 11,753 | 2,340 |
| `membership.peer_address_rejected` | 108,302 | 7,193 | `store.write_failed` | 32,215 | 21,604 |
| `membership.peer_link_replaced` | 4,711 | 3,006 | `transaction.journal_full` | 44,877 | 7,572 |
| `membership.peer_link_timeout` | 975,737 | 69,669 | `transaction.replay_applied_delta` | 1,135,933 | 55,296 |
| `membership.primary_forced` | 256 | 94 | `transaction.replay_skipped_delta` | 5,969,501 | 85,843 |
| `membership.primary_proven_by_hosts` | 136,360 | 28,031 | `volume.combine_direct_write` | 830,624 | 64,729 |
| `membership.second_monitor_rejected` | 27,866 | 10,318 | `volume.credit_refused` | 12,178,357 | 68,117 |
| `membership.second_target_rejected` | 531,129 | 36,260 | `volume.flood_window` | 21,154 | 191 |
| `membership.served_loop_stuck` | 11,195 | 9,889 | `volume.probe_outlived_session` | 25,874 | 12,844 |
| `membership.target_address_rejected` | 233,216 | 24,584 | `volume.read_ahead` | 37,237 | 18,940 |
| `membership.target_machine_registered` | 433,646 | 100,000 | `volume.recall_queued` | 33,827 | 7,595 |
| `membership.target_moved` | 33,934 | 25,152 | `volume.resend_write` | 1,322,152 | 93,481 |
| `membership.volume_grown` | 49,446 | 28,158 | `volume.standby_stream_used` | 3,588,880 | 95,781 |
| `nbd.client_closed_during_open` | 581,472 | 86,083 | `volume.throttle` | 7,394,441 | 52,032 |
| `nbd.close_timeout` | 5 | 5 | `volume.wait_for_lease` | 977,910 | 62,140 |
| `nbd.close_waited_for_promise` | 1,307 | 1,221 | `volume.write_through` | 17,540,634 | 35,506 |
| `nbd.closed_client_found_by_probe` | 598,136 | 87,484 |  | | |

### Faults injected

| counter | total | seeds | counter | total | seeds |
|---|--:|--:|---|--:|--:|
| `fault.bit_flips` | 17,560 | 11,940 | `fault.kill_after_stop_timeout` | 861 | 821 |
| `fault.both_disks_stalled` | 3,169 | 2,952 | `fault.min_copies` | 86,272 | 29,757 |
| `fault.both_targets_paused` | 3,183 | 2,976 | `fault.new_address` | 67,443 | 38,555 |
| `fault.brief_pause` | 14,760 | 9,727 | `fault.new_machine` | 23,258 | 20,254 |
| `fault.clean_restart` | 58,941 | 30,729 | `fault.old_disk` | 35,998 | 28,097 |
| `fault.clock` | 59,680 | 31,091 | `fault.old_machine` | 727 | 701 |
| `fault.cpu_starvation` | 57,814 | 30,904 | `fault.one_way_cut` | 108,456 | 55,308 |
| `fault.cut` | 207,430 | 73,477 | `fault.operator_override` | 94 | 94 |
| `fault.drain` | 45,120 | 29,249 | `fault.pause` | 86,257 | 43,104 |
| `fault.empty_disk` | 19,592 | 17,126 | `fault.pause_thread` | 37,150 | 25,846 |
| `fault.failed_reads` | 4,365 | 3,925 | `fault.power_loss` | 368,712 | 80,387 |
| `fault.failed_writes` | 58,275 | 30,656 | `fault.reset` | 119,584 | 31,076 |
| `fault.fence_command` | 60,677 | 30,976 | `fault.slow_disk` | 34,705 | 22,682 |
| `fault.final_power_cycle` | 30,058 | 30,058 | `fault.slow_links` | 58,861 | 31,160 |
| `fault.follower_disks_stalled` | 58,579 | 31,416 | `fault.stalled_disk` | 22,974 | 16,928 |
| `fault.kill` | 293,407 | 63,416 | `fault.volume_growth` | 49,319 | 28,158 |

## An operator who trusted an old report

Seed 94005884 failed on 0e7c6a8 with "the override discarded committed records". A target's older disk held every commit and was accepted. The target
served a new epoch, while a cut hid its reports. The simulated operator took its last report for a refusal, and put back the replaced disk, which lacked
that epoch. The monitors rightly refused it. The operator now restores a disk only if the floor is no newer than the epoch of the fault.
