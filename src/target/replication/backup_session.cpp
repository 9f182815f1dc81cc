#include "target/replication/backup_session.h"

#include "base/counters.h"
#include "base/units.h"
#include "protocol/stamp_table.h"
#include "target/replication/log_history.h"

namespace fencevol {
namespace {

// The calls of ShardStore::scan_changed_extents() for one BlockList.
constexpr int scans_per_list = 16;
// A new connection takes several round trips.
constexpr int probe_timeout_count = 4;

bool is_well_formed(const AppendRecord& record) {
  const auto has_valid_slot = [](const AppliedRequest& request) {
    return request.id.slot < request_slot_count;
  };
  if (!std::ranges::all_of(record.header.requests, has_valid_slot)) {
    return false;
  }
  if (const auto* write = std::get_if<WriteBlocks>(&record.header.body)) {
    return !write->blocks.empty() && write->blocks.size() <= max_record_block_count &&
           record.data.size() == write->blocks.size() * block_size &&
           std::ranges::max(write->blocks) < max_block_count;
  }
  const BlockSet* zeroed = find_zeroed_blocks(record.header.body);
  return record.data.empty() && (zeroed == nullptr || zeroed->extent < max_extent_count);
}

bool is_well_formed(const CopyBlocks& copy) {
  return copy.blocks.extent < max_extent_count &&
         (copy.rewritten_extents.empty() || is_stamp_extent(copy.blocks.extent)) &&
         copy.blocks.mask.contains(copy.contents.mapped | copy.lost | copy.reserved) &&
         !copy.reserved.intersects(copy.contents.mapped | copy.lost) &&
         !copy.contents.mapped.intersects(copy.lost) &&
         copy.contents.data.size() == size_t{copy.contents.mapped.count_blocks()} * block_size;
}

}  // namespace

BackupSession::BackupSession(ReplicaCore& core, PeerServer& server, PeerConnectionId connection_id)
    : core_(core), store_(core.store), server_(server), connection_id_(connection_id) {
  server_.retain_connection(connection_id_);
  server_.send_reply(connection_id_, core_.make_status());
}

// A firewall or a wrong address can block one direction only. After a hand-over, this target could
// then commit nothing.
Task<> BackupSession::probe_primary() {
  const Duration timeout = core_.timeouts.get_timeout();
  while (true) {
    const Result<ReplicaStatus> status = co_await call_peer<ReplicaStatus>(
        core_.context.loop, get_peer_endpoint(*core_.view, core_.shard, core_.get_entry().primary),
        PeerProbe{core_.make_sender()}, probe_timeout_count * timeout);
    can_connect_ = status.has_value();
    if (status) {
      on_durable();
      co_return;
    }
    co_await sleep_for(core_.context.loop, timeout);
  }
}

BackupSession::~BackupSession() {
  server_.close_connection(connection_id_);
}

void BackupSession::on_request(const PeerRequest& request) {
  if (error_) {
    return;
  }
  if (const auto* keepalive = std::get_if<Keepalive>(&request)) {
    on_keepalive(*keepalive);
  } else if (is_suspended_) {
    queued_requests_.push_back(encode(request));
  } else {
    apply_request(request);
  }
  if (std::holds_alternative<AppendRecord>(request) ||
      std::holds_alternative<CopyBlocks>(request)) {
    acknowledge_backlog();
  }
}

// The next Keepalive can be behind seconds of data, and so can the next durable record.
void BackupSession::acknowledge_backlog() {
  if (!error_ && core_.get_time() - acknowledgement_time_ > core_.timeouts.get_tick_interval()) {
    increment_counter<"replication.acknowledged_during_backlog">();
    send_acknowledgement();
  }
}

void BackupSession::apply_request(const PeerRequest& request) {
  const auto* record = std::get_if<AppendRecord>(&request);
  const auto* resync = std::get_if<BeginResync>(&request);
  const auto* copy = std::get_if<CopyBlocks>(&request);
  const auto* save = std::get_if<SaveCursor>(&request);
  const auto* list = std::get_if<ListBlocks>(&request);
  const auto* list_mapped = std::get_if<ListMappedBlocks>(&request);
  const auto* install = std::get_if<InstallState>(&request);
  const auto* compare = std::get_if<CompareDigest>(&request);
  if (state_ == State::greeted) {
    tasks_.spawn(probe_primary());
  }
  Status status;
  if (record && (state_ == State::streaming || state_ == State::installing)) {
    status = append_record(*record);
  } else if (std::holds_alternative<ResumeStreaming>(request) && state_ == State::greeted) {
    status = resume_streaming();
  } else if (resync && state_ == State::greeted) {
    status = begin_resync(*resync);
  } else if (std::holds_alternative<ContinueResync>(request) && state_ == State::greeted &&
             core_.get_resync_cursor()) {
    status = continue_resync();
  } else if (save && state_ == State::copying) {
    save_cursor(save->cursor);
  } else if (list && state_ == State::copying) {
    list_blocks(list->start);
  } else if (list_mapped && state_ == State::copying) {
    list_mapped_blocks(*list_mapped);
  } else if (copy && state_ == State::copying) {
    status = copy_blocks(*copy);
  } else if (install && state_ == State::copying) {
    status = install_state(install->state);
  } else if (compare && state_ == State::streaming) {
    status = compare_digest(compare->committed_lsn);
  } else {
    status = make_error(ErrorCode::protocol_violation,
                        "unexpected request of type {} in session state {}", request.index(),
                        to_integer(state_));
  }
  if (!status) {
    error_ = status.error();
    if (lacks_space()) {
      server_.send_reply(connection_id_, forward_error(status));
    }
    core_.schedule_update();
  }
}

Status BackupSession::resume_streaming() {
  if (core_.proof.get_state() != DiskState::proven) {
    increment_counter<"replication.proven_by_primary">();
  }
  core_.proof.mark_proven();
  state_ = State::streaming;
  core_.schedule_update();
  return {};
}

// An in-sync target never truncates: the order may come from an old copy of the primary's disk.
Status BackupSession::check_is_out_of_sync() const {
  if (core_.is_self_in_sync()) {
    return make_error(ErrorCode::outdated, "resync was ordered while in sync at revision {}",
                      core_.get_entry().revision);
  }
  return {};
}

// I14: a backup truncates only here, to the last record that it shares with the primary.
Status BackupSession::begin_resync(const BeginResync& order) {
  const Lsn base_lsn = order.base_lsn;
  if (Status status = check_is_out_of_sync(); !status) {
    return status;
  }
  const Lsn committed_lsn = store_.get_committed_state().position.lsn;
  const Lsn last_lsn = store_.get_appended_state().position.lsn;
  if (base_lsn != 0 &&
      (base_lsn < committed_lsn || base_lsn > std::max(committed_lsn, store_.get_durable_lsn()))) {
    return make_error(ErrorCode::protocol_violation,
                      "resync base {} is outside the durable tail after {}", base_lsn,
                      committed_lsn);
  }
  state_ = State::copying;
  core_.proof.mark_unproven();
  core_.change_watcher.on_resync_started();
  core_.resync_copied_bytes = 0;
  core_.resync_start_time = core_.get_time();
  core_.schedule_update();
  // The commit mark lags, so the tail can hold saved writes also without a base.
  const Lsn kept_lsn =
      std::max({base_lsn, committed_lsn, std::min(order.common_lsn, store_.get_durable_lsn())});
  if (kept_lsn > committed_lsn) {
    store_.commit(kept_lsn);
  }
  if (kept_lsn < last_lsn) {
    increment_counter<"replication.tail_truncated">();
    core_.record_event(
        "truncation", core_.get_self(),
        fmt::format("dropping {} records after LSN {}", last_lsn - kept_lsn, kept_lsn));
  }
  core_.is_truncating = true;
  core_.staged_copy.reset();  // The truncation drops its blocks.
  is_suspended_ = true;
  store_.truncate(kept_lsn, [this, &core = core_, base_lsn, lifetime = lifetime_.get_observer()] {
    core.is_truncating = false;
    core.schedule_update();
    if (lifetime.expired()) {
      return;
    }
    if (base_lsn == 0) {
      increment_counter<"replication.replica_cleared">();
    }
    if (core.shard == metadata_shard) {
      using enum StagedCopy::Mode;
      const StagedCopy::Mode full_mode = core.must_stage_in_memory ? full_in_memory : full;
      core.staged_copy.emplace(store_, base_lsn == 0 ? full_mode : incremental);
      core.must_stage_in_memory = false;
    } else if (base_lsn == 0) {
      store_.drop_history();
    }
    store_.reserve_joiner_quota(0, 0);  // The quota of the outdated copy backs no credit.
    resume_requests();
  });
  return {};
}

// The log has no tail, because a record drops the cursor.
Status BackupSession::continue_resync() {
  if (Status status = check_is_out_of_sync(); !status) {
    return status;
  }
  increment_counter<"replication.resync_continued">();
  state_ = State::copying;
  core_.proof.mark_unproven();
  core_.change_watcher.on_resync_started();
  core_.resync_start_time = core_.get_time();
  core_.schedule_update();
  is_suspended_ = true;
  store_.wait_until_durable([this, lifetime = lifetime_.get_observer()] {
    if (!lifetime.expired()) {
      store_.reserve_joiner_quota(0, 0);
      resume_requests();
    }
  });
  return {};
}

void BackupSession::save_cursor(const ResyncCursor& cursor) {
  if (core_.staged_copy) {
    core_.staged_copy->cursor = cursor;
    return;
  }
  ShardState state = store_.get_committed_state();
  state.resync_cursor = cursor;
  store_.install_state(state);
}

void BackupSession::list_blocks(ExtentIndex start) {
  store_.wait_until_durable([this, start, lifetime = lifetime_.get_observer()] {
    if (lifetime.expired()) {
      return;
    }
    BlockList list{.start = start, .next = start};
    if (start == 0 && core_.staged_copy) {
      list.blocks = core_.staged_copy->list_staged_blocks();
    }
    for (int scan = 0; scan < scans_per_list && list.next; ++scan) {
      const ChangedExtents part = store_.scan_changed_extents(0, *list.next);
      for (const ExtentIndex extent : part.extents) {
        if (extent < first_staging_extent) {
          list.blocks.push_back({extent, store_.get_mapped_blocks(extent)});
        }
      }
      list.next = part.next;
    }
    server_.send_reply(connection_id_, std::move(list));
  });
}

void BackupSession::list_mapped_blocks(const ListMappedBlocks& request) {
  store_.wait_until_durable([this, request, lifetime = lifetime_.get_observer()] {
    if (lifetime.expired()) {
      return;
    }
    MappedBlocks reply{.id = request.id};
    for (const ExtentIndex extent : request.extents) {
      BlockSet& blocks = reply.extents.emplace_back(BlockSet{extent, {}});
      for (const auto& [offset, checksum] : store_.get_checksums(extent)) {
        blocks.mask.set(offset);
      }
    }
    server_.send_reply(connection_id_, std::move(reply));
  });
}

// I18: a joiner that cannot set the primary's quota aside stays out, and does not limit it.
Status BackupSession::reserve_quota(uint64_t block_count) {
  const uint64_t missing_count = store_.reserve_joiner_quota(
      std::max({block_count, awaited_copy_quota_, later_copy_quota_}), metadata_overflow_);
  if (missing_count == 0) {
    has_reserved_quota_ = true;
    return {};
  }
  increment_counter<"replication.resync_out_of_space">();
  if (does_copy_fit_) {
    return make_error(ErrorCode::no_space,
                      "it waits for {} of space that its other shards free when they catch up",
                      format_rounded_size(missing_count * block_size));
  }
  return make_error(
      ErrorCode::no_space,
      "the store is full: it lacks {} of capacity for what {} holds or has reserved for hosts",
      format_rounded_size(missing_count * block_size),
      core_.get_target_name(core_.get_entry().primary));
}

Status BackupSession::reserve_copy_quota(const CopyBlocks& copy) {
  if ((copy.contents.mapped | copy.lost | copy.reserved).is_empty()) {
    return {};
  }
  if (Status status = reserve_quota(copy.quota); !status) {
    return status;
  }
  const uint64_t block_count = core_.staged_copy ? core_.staged_copy->count_blocks_with(copy) : 0;
  if (block_count > copy.quota && !reserve_quota(block_count)) {
    increment_counter<"replication.metadata_staged_in_memory">();
    core_.must_stage_in_memory = true;
    core_.staged_copy.reset();
    return make_error(ErrorCode::busy,
                      "the old and the new metadata need {} blocks, so the copy starts again in "
                      "memory",
                      block_count);
  }
  later_copy_quota_ = std::max({later_copy_quota_, copy.quota, block_count});
  return {};
}

// I23: `copy` is applied afterwards, so no stamp is stored over another reservation's data.
void BackupSession::drop_restamped_extents(const CopyBlocks& copy) {
  is_suspended_ = true;
  const BlockSet blocks{copy.blocks.extent, add_stamp_mirrors(copy.blocks.mask)};
  store_.read(blocks, [this, encoded = encode(copy),
                       lifetime = lifetime_.get_observer()](const StoreReadResult& old_stamps) {
    if (lifetime.expired()) {
      return;
    }
    CopyBlocks stamps = *decode<CopyBlocks>(encoded);
    const StampComparison comparison = compare_stamps(stamps, old_stamps);
    for (const ExtentIndex extent : comparison.restamped_extents) {
      increment_counter<"replication.restamped_extent_dropped">();
      store_.install_blocks({extent, BlockMask::make_full()}, {}, {}, stamps.source_lsn);
    }
    stamps.rewritten_extents.clear();
    queued_requests_.push_front(encode(PeerRequest{stamps}));
    tasks_.spawn(invalidate_outdated_blocks(comparison.unknown_extents, stamps.source_lsn));
  });
}

template <class Reply>
Task<Result<Reply>> BackupSession::call_source(PeerRequest request) {
  return call_peer<Reply>(core_.context.loop,
                          get_peer_endpoint(*core_.view, core_.shard, core_.get_entry().primary),
                          std::move(request), probe_timeout_count * core_.timeouts.get_timeout());
}

// Resumes the requests afterwards, never inside the call.
Task<> BackupSession::invalidate_outdated_blocks(std::vector<ExtentIndex> extents, Lsn source_lsn) {
  co_await await_callback([this](auto done) { core_.context.loop.post(std::move(done)); });
  if (!extents.empty()) {
    co_await await_callback([this](auto done) { store_.wait_until_durable(std::move(done)); });
  }
  for (std::span<const ExtentIndex> rest = extents; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), FetchChecksums::max_extent_count));
    rest = rest.subspan(batch.size());
    const FetchChecksums request{{batch.begin(), batch.end()},
                                 {core_.get_entry().epoch, source_lsn}};
    Result<FetchedChecksums> reply = co_await call_source<FetchedChecksums>(request);
    Status status = reply ? Status() : forward_error(reply);
    for (size_t index = 0; status && index < batch.size(); ++index) {
      status = co_await invalidate_outdated_blocks_of_extent(
          batch[index], reply->extents[batch[index]], source_lsn);
    }
    if (!status) {
      error_ = status.error();
      core_.schedule_update();
      co_return;
    }
  }
  resume_requests();
}

// The source's data is compared instead of this store's, whose reads may be failing.
Task<Status> BackupSession::invalidate_outdated_blocks_of_extent(ExtentIndex extent,
                                                                 BlockChecksums source_checksums,
                                                                 Lsn source_lsn) {
  BlockMask outdated = find_outdated_blocks(store_.get_checksums(extent), source_checksums);
  if (!outdated.is_empty() && !store_.is_converted()) {
    BlockMask unchanged;
    for (const auto& [offset, checksum] : source_checksums) {
      unchanged.set(offset);
    }
    const Result<FetchedBlocks> copies =
        co_await call_source<FetchedBlocks>(FetchBlocks{{extent, outdated & unchanged}});
    if (!copies) {
      co_return forward_error(copies);
    }
    outdated -= adopt_matching_blocks(store_, extent, *copies);
    co_await await_callback([this](auto done) { store_.wait_until_durable(std::move(done)); });
  }
  if (!outdated.is_empty()) {
    increment_counter<"replication.outdated_blocks_invalidated">();
    store_.install_blocks({extent, outdated}, {}, outdated, source_lsn);
  }
  co_return {};
}

Status BackupSession::copy_blocks(const CopyBlocks& copy) {
  if (!is_well_formed(copy)) {
    return make_error(ErrorCode::protocol_violation, "malformed copy of extent {}",
                      copy.blocks.extent);
  }
  if (!copy.rewritten_extents.empty()) {
    drop_restamped_extents(copy);
    return {};
  }
  if (Status status = reserve_copy_quota(copy); !status) {
    return status;
  }
  if (core_.staged_copy) {
    core_.staged_copy->stage_blocks(copy);
  } else {
    const ExtentIndex extent = copy.blocks.extent;
    store_.install_blocks({extent, copy.blocks.mask - copy.reserved}, copy.contents, copy.lost,
                          copy.source_lsn);
    if (!copy.reserved.is_empty()) {
      store_.install_reserved_blocks({extent, copy.reserved}, copy.source_lsn);
    }
  }
  core_.resync_copied_bytes += copy.contents.data.size();
  installed_progress_ = copy.progress;
  report_progress_when_durable();
  return {};
}

void BackupSession::report_progress_when_durable() {
  if (is_awaiting_durability_ || installed_progress_ == durable_progress_) {
    return;
  }
  is_awaiting_durability_ = true;
  awaited_copy_quota_ = std::exchange(later_copy_quota_, 0);
  store_.wait_until_durable(
      [this, progress = installed_progress_, lifetime = lifetime_.get_observer()] {
        if (!lifetime.expired()) {
          is_awaiting_durability_ = false;
          awaited_copy_quota_ = 0;
          durable_progress_ = progress;
          send_acknowledgement();
          report_progress_when_durable();
        }
      });
}

// I15: the position, the fence table and the resend results are installed last, together.
Status BackupSession::install_state(const ShardState& state) {
  if (state.position.epoch != core_.get_entry().epoch || state.epoch_starts.empty() ||
      state.epoch_starts.back().epoch != state.position.epoch) {
    return make_error(ErrorCode::protocol_violation, "state at {} does not end in shard epoch {}",
                      format_position(state.position), core_.get_entry().epoch);
  }
  if (Status status = reserve_quota(state.quota.reserved_count); !status) {
    return status;
  }
  state_ = State::installing;
  if (core_.staged_copy && core_.staged_copy->is_in_memory()) {
    replace_copy_from_memory(state);
    return {};
  }
  if (core_.staged_copy) {
    core_.staged_copy->publish_blocks(state);
    core_.staged_copy.reset();
  } else {
    store_.install_state(state);
  }
  stream_when_durable();
  return {};
}

// It completes even if the session ends.
void BackupSession::replace_copy_from_memory(const ShardState& state) {
  is_suspended_ = true;
  core_.is_truncating = true;
  MemoryBlocks blocks = core_.staged_copy->take_memory_blocks();
  core_.staged_copy.reset();
  core_.tasks.spawn(
      replace_through_file(core_.context, store_, state, std::move(blocks)),
      [this, &core = core_, lifetime = lifetime_.get_observer()](const Status& status) {
        core.is_truncating = false;
        core.schedule_update();
        if (lifetime.expired()) {
          return;
        }
        if (!status) {
          error_ = status.error();
          return;
        }
        stream_when_durable();
        resume_requests();
      });
}

void BackupSession::stream_when_durable() {
  store_.wait_until_durable([this, lifetime = lifetime_.get_observer()] {
    if (!lifetime.expired()) {
      state_ = State::streaming;
      core_.proof.mark_proven();
      core_.schedule_update();
      on_durable();
    }
  });
}

Status BackupSession::append_record(const AppendRecord& record) {
  const LogPosition last = store_.get_appended_state().position;
  const RecordPosition expected{core_.get_entry().epoch, last.lsn + 1};
  if (record.header.position != expected || !is_well_formed(record)) {
    return make_error(ErrorCode::protocol_violation, "record {} is malformed or is not {}",
                      format_position(record.header.position), format_position(expected));
  }
  const auto* quota = std::get_if<ShardQuota>(&record.header.body);
  if (quota && quota->reserved_count > store_.get_appended_state().quota.reserved_count &&
      is_joiner()) {
    if (Status status = reserve_quota(quota->reserved_count); !status) {
      return status;
    }
  }
  core_.append_record(record.header, record.data);
  advance_commit(record.committed_lsn);
  return {};
}

Status BackupSession::compare_digest(Lsn committed_lsn) {
  advance_commit(committed_lsn);
  server_.send_reply(connection_id_, core_.compute_digest());
  return {};
}

void BackupSession::on_keepalive(const Keepalive& keepalive) {
  advance_commit(keepalive.committed_lsn);
  resync_remaining_bytes_ = keepalive.resync_remaining_bytes;
  does_copy_fit_ = keepalive.does_copy_fit;
  metadata_overflow_ = keepalive.metadata_overflow;
  send_acknowledgement();
}

void BackupSession::on_durable() {
  if (state_ == State::streaming && !error_) {
    send_acknowledgement();
    advance_commit(commit_mark_);
  }
}

void BackupSession::advance_commit(Lsn committed_lsn) {
  commit_mark_ = std::max(commit_mark_, committed_lsn);
  if (state_ != State::streaming) {
    return;
  }
  const Lsn lsn = std::min(commit_mark_, store_.get_durable_lsn());
  if (lsn > store_.get_committed_state().position.lsn) {
    core_.commit_records(lsn);
  } else if (lsn == store_.get_committed_state().position.lsn) {
    core_.raise_change_floor();
  }
}

void BackupSession::send_acknowledgement() {
  Lsn durable_lsn = 0;
  std::optional<uint64_t> log_sequence;
  if (state_ == State::streaming) {
    durable_lsn = store_.get_durable_lsn();
    core_.proof.record_durable_lsn(durable_lsn);
    if (durable_lsn < store_.get_appended_state().position.lsn) {
      log_sequence = store_.get_log_sequence();
    }
  }
  const bool accepts_hand_over = can_connect_ == true && !core_.should_decline_hand_over();
  acknowledgement_time_ = core_.get_time();
  server_.send_reply(connection_id_,
                     Acknowledgement{.durable_lsn = durable_lsn,
                                     .progress = durable_progress_,
                                     .quota_limit = is_joiner() ? store_.get_joiner_quota_limit()
                                                                : store_.get_quota_limit(),
                                     .disk_stall = store_.get_write_stall(),
                                     .space_stall = store_.get_space_stall(),
                                     .log_sequence = log_sequence,
                                     .is_stopping = core_.is_stopping,
                                     .accepts_hand_over = accepts_hand_over});
}

void BackupSession::resume_requests() {
  is_suspended_ = false;
  while (!is_suspended_ && !error_ && !queued_requests_.empty()) {
    const Bytes encoded = std::move(queued_requests_.front());
    queued_requests_.pop_front();
    apply_request(*decode<PeerRequest>(encoded));
  }
}

}  // namespace fencevol
