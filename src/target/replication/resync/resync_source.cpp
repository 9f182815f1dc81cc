#include "target/replication/resync/resync_source.h"

#include "base/counters.h"
#include "protocol/stamp_table.h"
#include "target/replication/resync/restamped_extents.h"

namespace fencevol {
namespace {

constexpr uint64_t message_overhead = 128;
constexpr int max_steps_per_iteration = 256;
// Unlike a zero delay, it lets the loop poll for I/O.
constexpr Duration yield_delay = 1us;

// Removes the lowest blocks, at most `block_count`, from `mask` and returns them.
BlockMask take_blocks(BlockMask& mask, uint32_t block_count) {
  BlockMask taken;
  mask.for_each_block([&](uint32_t offset) {
    if (block_count != 0) {
      --block_count;
      taken.set(offset);
    }
  });
  mask -= taken;
  return taken;
}

Bytes select_blocks(const BlockData& contents, const BlockMask& selection) {
  Bytes selected;
  ByteView data = contents.data;
  contents.mapped.for_each_block([&](uint32_t offset) {
    if (selection.test(offset)) {
      selected.insert(selected.end(), data.begin(), data.begin() + block_size);
    }
    data = data.subspan(block_size);
  });
  return selected;
}

}  // namespace

ResyncSource::ResyncSource(ReplicaCore& core, BlockRepairer& repairer, BacklogLimiter& limiter,
                           ResyncCursor cursor, std::optional<TargetId> unstamped_joiner,
                           bool is_continued, Callback<const PeerRequest&> send_request)
    : core_(core),
      repairer_(repairer),
      limiter_(limiter),
      send_request_(std::move(send_request)),
      cursor_(std::move(cursor)),
      unstamped_joiner_(unstamped_joiner),
      is_continued_(is_continued),
      copy_timer_(core.context.loop.create_timer([this] { continue_copy(); })) {
  start_pass(cursor_.discard_lsn < get_committed_lsn() ? Pass::discards : Pass::stamps);
  save_cursor();  // It replaces a cursor that this session does not continue.
  copy_timer_->start({});
  core_.conditions.unprepared.set_membership(core_.shard, unstamped_joiner_.has_value());
}

ResyncSource::~ResyncSource() {
  core_.conditions.unprepared.set_membership(core_.shard, true);
}

bool ResyncSource::has_untracked_discards() const {
  return cursor_.discard_lsn == 0 || cursor_.discard_lsn < core_.store.get_oldest_tracked_lsn();
}

void ResyncSource::start_pass(Pass pass) {
  pass_ = pass;
  is_comparing_lists_ = pass == Pass::discards && has_untracked_discards();
  next_scan_start_ = pass == Pass::stamps ? first_stamp_extent : 0;
  scanned_extents_.clear();
  is_awaiting_mapped_blocks_ = false;
  unreadable_blocks_.clear();
  unreadable_extent_.reset();
  failed_reads_.clear();
}

bool ResyncSource::is_pass_complete() const {
  return !next_scan_start_ && scanned_extents_.empty() && unread_blocks_.mask.is_empty() &&
         reads_.empty();
}

bool ResyncSource::is_complete() const {
  return pass_ == Pass::data && is_pass_complete() && unreadable_blocks_.empty();
}

bool ResyncSource::is_blocking_commits() const {
  return !is_suspended_ && limiter_.is_blocking_commits(get_backlog());
}

// New blocks would outrun a copy that is suspended only until its own backlog has drained.
BlockInterval ResyncSource::get_block_interval() const {
  return is_joiner_stalled_ || limiter_.is_waiting_for_turn() ? BlockInterval{}
                                                              : joiner_rate_.get_block_interval();
}

uint64_t ResyncSource::get_remaining_bytes() const {
  const uint64_t live_bytes = core_.store.get_live_block_count() * block_size;
  return is_complete() ? 0 : live_bytes - std::min(live_bytes, sent_.copied_bytes);
}

void ResyncSource::on_progress(CopyProgress durable) {
  durable_ = durable;
  is_joiner_stalled_ = false;
  joiner_rate_.record_durable_bytes(durable.copied_bytes + durable.forwarded_bytes);
  resume_if_due();
}

void ResyncSource::resume_if_due() {
  is_suspended_ = is_suspended_ && (durable_ != sent_ || limiter_.is_waiting_for_turn());
  copy_timer_->start_unless_pending({});
}

void ResyncSource::on_tick() {
  const uint64_t durable_bytes = durable_.copied_bytes + durable_.forwarded_bytes;
  if (limiter_.record_sample(durable_bytes, get_backlog()) && !is_suspended_) {
    limiter_.set_lagging(true);
    rewind_cursor();
  } else if (get_sent_bytes() != saved_bytes_ &&
             core_.get_time() - save_time_ >= core_.timeouts.get_timeout() / 2) {
    save_cursor();
  }
  resume_if_due();
}

void ResyncSource::suspend_if_overflowing() {
  if (!is_suspended_ && limiter_.is_overflowing(get_backlog())) {
    limiter_.set_lagging(true);
    rewind_cursor();
  }
}

void ResyncSource::suspend_for_stalled_joiner() {
  is_joiner_stalled_ = true;
  rewind_cursor();
}

void ResyncSource::rewind_cursor() {
  increment_counter<"replication.resync_stalled">();
  cursor_ = make_cursor();
  start_pass(Pass::discards);
  unread_blocks_ = {};
  for (PendingRead& read : reads_) {
    read.blocks.mask = {};
  }
  pacer_ = {};
  is_suspended_ = true;
  save_cursor();
}

// Describes the joiner once it has applied everything that was sent.
ResyncCursor ResyncSource::make_cursor() const {
  ResyncCursor cursor = cursor_;
  cursor.position = core_.store.get_committed_state().position;
  if (pass_ != Pass::discards) {
    cursor.discard_lsn = cursor.position.lsn;
  }
  if (pass_ == Pass::data) {
    const ExtentIndex end = find_first_unsent_extent();
    cursor.stamp_lsn = cursor.position.lsn;
    cursor.passed_ranges.erase(cursor.passed_ranges.begin(), cursor.passed_ranges.upper_bound(end));
    cursor.passed_ranges[end] = cursor.position.lsn;
  }
  return cursor;
}

void ResyncSource::save_cursor() {
  save_time_ = core_.get_time();
  saved_bytes_ = get_sent_bytes();
  send_request_(SaveCursor{make_cursor()});
}

ExtentIndex ResyncSource::find_first_unsent_extent() const {
  ExtentIndex first = scanned_extents_.empty() ? next_scan_start_.value_or(max_extent_count)
                                               : scanned_extents_.front().extent;
  if (!unread_blocks_.mask.is_empty()) {
    first = std::min(first, unread_blocks_.extent);
  }
  for (const PendingRead& read : reads_) {
    first = std::min(first, read.blocks.extent);
  }
  return unreadable_blocks_.empty() ? first : std::min(first, unreadable_blocks_.begin()->first);
}

// The joiner has, or has been sent, the blocks of `extent` up to the returned LSN.
Lsn ResyncSource::get_base_lsn(ExtentIndex extent) const {
  if (is_stamp_extent(extent)) {
    return cursor_.stamp_lsn;
  }
  const auto range = cursor_.passed_ranges.upper_bound(extent);
  return range == cursor_.passed_ranges.end() ? cursor_.base_lsn : range->second;
}

bool ResyncSource::is_window_open(const CopyPacer::Limits& limits) const {
  return !is_suspended_ && reads_.size() < limits.pending_read_count &&
         sent_.copied_bytes + reading_bytes_ <
             durable_.copied_bytes + std::min(limits.window_bytes, limiter_.get_max_queue_bytes());
}

void ResyncSource::continue_copy() {
  const TimePoint now = core_.get_time();
  for (int step = 0; step < max_steps_per_iteration; ++step) {
    const CopyPacer::Limits limits = pacer_.get_limits(now, joiner_rate_.get_window_bytes());
    if (!is_window_open(limits) || is_awaiting_mapped_blocks_) {
      return;
    }
    if (!unread_blocks_.mask.is_empty()) {
      start_read(
          {unread_blocks_.extent, take_blocks(unread_blocks_.mask, limits.read_block_count)});
    } else if (!scanned_extents_.empty()) {
      take_scanned_extent();
    } else if (next_scan_start_) {
      scan_extents();
      if (is_comparing_lists_) {
        return;
      }
      break;
    } else if (!is_pass_complete() ||
               (pass_ == Pass::stamps && unreadable_blocks_.empty() && !try_finish_stamp_pass())) {
      return;
    } else if (is_complete()) {
      core_.schedule_update();
      return;
    } else {
      finish_pass();
    }
  }
  copy_timer_->start(yield_delay);
}

bool ResyncSource::try_finish_stamp_pass() {
  if (!unstamped_joiner_) {
    return true;
  }
  const auto is_joiner_in_sync = [this](ShardId shard) {
    return core_.view->get_shard(shard).is_in_sync(*unstamped_joiner_);
  };
  ShardSet& unprepared = core_.conditions.unprepared;
  bool may_finish = true;
  if (core_.shard != metadata_shard) {
    unprepared.set_membership(core_.shard, durable_.copied_bytes != sent_.copied_bytes);
    may_finish = is_joiner_in_sync(metadata_shard);
  } else {
    for (uint32_t index = 1; index < core_.view->shards.size(); ++index) {
      may_finish &= is_joiner_in_sync(ShardId{index}) || !unprepared.contains(ShardId{index});
    }
  }
  if (!may_finish) {
    limiter_.set_lagging(false);  // The shard that this one waits for may need the turn.
  }
  return may_finish;
}

void ResyncSource::finish_pass() {
  if (!unreadable_blocks_.empty()) {
    for (const auto& [extent, mask] : std::exchange(unreadable_blocks_, {})) {
      scanned_extents_.push_back({extent, mask});
    }
  } else if (pass_ == Pass::stamps) {
    start_pass(Pass::data);
  } else {
    // The store may have dropped a tombstone ahead of the cursor.
    start_pass(!is_comparing_lists_ && has_untracked_discards() ? Pass::discards : Pass::stamps);
  }
}

void ResyncSource::scan_extents() {
  if (is_comparing_lists_) {
    if (!std::exchange(is_list_requested_, true)) {
      increment_counter<"replication.resync_list_requested">();
      send_request_(ListBlocks{*next_scan_start_});
    }
    return;
  }
  const ChangedExtents part = core_.store.scan_changed_extents(
      pass_ == Pass::discards ? cursor_.discard_lsn : cursor_.base_lsn, *next_scan_start_);
  for (const ExtentIndex extent : part.extents) {
    // After the first pass, the later changes of a scanned extent are forwarded.
    scanned_extents_.push_back(
        {extent, pass_ == Pass::discards
                     ? BlockMask::make_full()
                     : core_.store.get_changed_blocks(extent, get_base_lsn(extent))});
  }
  next_scan_start_ = part.next;
  if (pass_ == Pass::data && is_continued_ && core_.shard != metadata_shard) {
    request_mapped_blocks();
  }
}

void ResyncSource::request_mapped_blocks() {
  ListMappedBlocks request{.id = ++mapped_request_id_};
  for (const auto& [extent, changed] : scanned_extents_) {
    if (!changed.is_empty() && !changed.contains(core_.store.get_mapped_blocks(extent))) {
      request.extents.push_back(extent);
    }
  }
  is_awaiting_mapped_blocks_ = !request.extents.empty();
  if (is_awaiting_mapped_blocks_) {
    send_request_(request);
  }
}

void ResyncSource::on_mapped_blocks(const MappedBlocks& reply) {
  if (!is_awaiting_mapped_blocks_ || reply.id != mapped_request_id_) {
    return;
  }
  auto listed = reply.extents.begin();
  for (BlockSet& scanned : scanned_extents_) {
    if (listed != reply.extents.end() && listed->extent == scanned.extent) {
      scanned.mask |= ~(listed++)->mask;
    }
  }
  is_awaiting_mapped_blocks_ = false;
  copy_timer_->start_unless_pending({});
}

// No data is sent between the request and its answer, so the list lacks no block of the joiner.
void ResyncSource::on_block_list(const BlockList& list) {
  if (std::exchange(is_list_requested_, false) && list.start == next_scan_start_) {
    scanned_extents_.assign(list.blocks.begin(), list.blocks.end());
    next_scan_start_ = list.next;
  }
  copy_timer_->start_unless_pending({});
}

// Sends the extent's discards, or leaves its other changes in unread_blocks_.
void ResyncSource::take_scanned_extent() {
  auto [extent, mask] = scanned_extents_.front();
  scanned_extents_.pop_front();
  if (pass_ == Pass::data && is_stamp_extent(extent)) {
    return;
  }
  const BlockMask mapped = core_.store.get_mapped_blocks(extent);
  if (pass_ != Pass::discards) {
    unread_blocks_ = {extent, mask & mapped};
    return;
  }
  if (!is_comparing_lists_) {
    mask = core_.store.get_changed_blocks(extent, cursor_.discard_lsn);
  }
  const bool may_be_reused =
      unstamped_joiner_ && core_.shard != metadata_shard && !is_stamp_extent(extent) &&
      core_.store.get_changed_blocks(extent, get_base_lsn(extent)).contains(mapped);
  mask = may_be_reused ? BlockMask::make_full() : mask - mapped;
  if (!mask.is_empty()) {
    send_blocks({.blocks = {extent, mask}, .source_lsn = get_committed_lsn()}, sent_.copied_bytes);
  }
}

void ResyncSource::start_read(const BlockSet& blocks) {
  const uint64_t size = uint64_t{blocks.mask.count_blocks()} * block_size;
  reading_bytes_ += size;
  pacer_.record_copied_bytes(size);
  const auto read = reads_.insert(reads_.end(), {blocks, size});
  repairer_.read_blocks(
      blocks, [this, read, lifetime = lifetime_.get_observer()](const RepairedRead& result) {
        if (!lifetime.expired()) {
          finish_read(read, result);
        }
      });
}

void ResyncSource::finish_read(std::list<PendingRead>::iterator read, const RepairedRead& result) {
  BlockSet blocks = read->blocks;
  reading_bytes_ -= read->size;
  reads_.erase(read);
  copy_timer_->start_unless_pending({});

  if (const BlockMask unreadable =
          record_read_result(blocks, (result.unreadable | result.unconfirmed) & blocks.mask);
      !unreadable.is_empty()) {
    increment_counter<"replication.resync_read_deferred">();
    unreadable_blocks_[blocks.extent] |= unreadable;
    unreadable_extent_ = unreadable_blocks_.begin()->first;
    blocks.mask -= unreadable;
    limiter_.set_lagging(false);  // Neither commits nor other shards wait for this copy.
  }
  BlockData contents = result.blocks;
  Bytes selected;
  if (!blocks.mask.contains(contents.mapped)) {
    increment_counter<"replication.resync_read_superseded">();
    selected = select_blocks(contents, blocks.mask);
    contents = {contents.mapped & blocks.mask, selected};
  }
  if (!blocks.mask.is_empty()) {
    send_blocks({.blocks = blocks,
                 .contents = contents,
                 .lost = result.missing & blocks.mask,
                 .source_lsn = get_committed_lsn(),
                 .reserved = (blocks.mask & core_.store.get_mapped_blocks(blocks.extent)) -
                             contents.mapped - result.missing},
                sent_.copied_bytes);
  }
}

BlockMask ResyncSource::record_read_result(const BlockSet& blocks, BlockMask unreadable) {
  if (unreadable.is_empty() && failed_reads_.empty()) {
    return {};
  }
  blocks.mask.for_each_block([&](uint32_t offset) {
    const BlockIndex block = blocks.get_block(offset);
    if (!unreadable.test(offset) || failed_reads_[block]) {
      failed_reads_.erase(block);
      unreadable.reset(offset);
    }
  });
  if (failed_reads_.empty()) {
    unreadable_extent_.reset();
  }
  return unreadable;
}

std::vector<BlockSet> ResyncSource::abandon_unreadable_blocks() {
  std::vector<BlockSet> blocks;
  for (auto& [block, is_abandoned] : failed_reads_) {
    is_abandoned = true;
    const BlockSet single = BlockSet::make_single(block);
    if (blocks.empty() || blocks.back().extent != single.extent) {
      blocks.push_back({single.extent, {}});
    }
    blocks.back().mask |= single.mask;
  }
  return blocks;
}

bool ResyncSource::is_before_cursor(ExtentIndex extent) const {
  return is_stamp_extent(extent)
             ? pass_ != Pass::discards
             : pass_ == Pass::data && extent < next_scan_start_.value_or(max_extent_count);
}

bool ResyncSource::is_new_block(BlockIndex block) const {
  const auto [extent, mask] = BlockSet::make_single(block);
  return !core_.store.has_block_data(block) ||
         (!is_before_cursor(extent) &&
          !core_.store.get_changed_blocks(extent, get_base_lsn(extent)).intersects(mask));
}

void ResyncSource::count_appended_record(const RecordHeader& header) {
  const auto* write = std::get_if<WriteBlocks>(&header.body);
  if (write == nullptr || is_suspended_) {
    return;
  }
  const uint64_t new_count = std::ranges::count_if(
      write->blocks, [this](BlockIndex block) { return is_new_block(block); });
  pacer_.record_foreground_bytes(write->blocks.size() * block_size, core_.get_time(),
                                 new_count * block_size);
}

void ResyncSource::forward_record(const RecordHeader& header, ByteView data) {
  if (is_suspended_) {
    return;
  }
  copy_timer_->start_unless_pending({});
  const Lsn lsn = header.position.lsn;
  if (const auto* write = std::get_if<WriteBlocks>(&header.body)) {
    for (const BlockIndex block : write->blocks) {
      const BlockSet blocks = BlockSet::make_single(block);
      forward_blocks(
          {.blocks = blocks, .contents = {blocks.mask, data.first(block_size)}, .source_lsn = lsn});
      data = data.subspan(block_size);
    }
  } else if (const auto* zero = std::get_if<ZeroBlocks>(&header.body)) {
    forward_blocks({.blocks = zero->blocks, .source_lsn = lsn});
  } else if (const auto* reserve = std::get_if<ReserveBlocks>(&header.body)) {
    forward_blocks(
        {.blocks = reserve->blocks, .source_lsn = lsn, .reserved = reserve->blocks.mask});
  }
}

void ResyncSource::forward_blocks(CopyBlocks message) {
  const BlockSet blocks = message.blocks;
  if (!(message.contents.mapped | message.reserved).is_empty() &&
      !is_before_cursor(blocks.extent)) {
    return;
  }
  increment_counter<"replication.resync_forwarded">();
  record_read_result(blocks, {});
  for (PendingRead& read : reads_) {
    if (read.blocks.extent == blocks.extent) {
      read.blocks.mask -= blocks.mask;
    }
  }
  send_blocks(std::move(message), sent_.forwarded_bytes);
}

void ResyncSource::count_streamed_record(ByteView data) {
  sent_.forwarded_bytes += data.size() + message_overhead;
  joiner_rate_.record_sent_bytes(get_sent_bytes());
}

void ResyncSource::send_blocks(CopyBlocks message, uint64_t& byte_count) {
  byte_count += message.contents.data.size() + message_overhead;
  joiner_rate_.record_sent_bytes(get_sent_bytes());
  core_.statistics.resync_sent_bytes += message.contents.data.size();
  message.quota = std::max(core_.store.get_committed_state().quota.granted_count,
                           core_.store.get_live_block_count());
  message.progress = sent_;
  // In the data pass, an extent's discard is forwarded before its next stamp.
  if (pass_ != Pass::data && is_stamp_extent(message.blocks.extent)) {
    message.rewritten_extents = list_rewritten_extents(
        core_.store, message.blocks, [this](ExtentIndex extent) { return get_base_lsn(extent); });
  }
  send_request_(message);
}

}  // namespace fencevol
