#include "target/replication/resync_source.h"

#include "base/counters.h"
#include "protocol/stamp_table.h"
#include "target/replication/restamped_extents.h"

namespace fencevol {
namespace {

constexpr uint64_t max_backlog = 64 * mebibyte;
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

ResyncSource::ResyncSource(ReplicaCore& core, BlockRepairer& repairer, Lsn base_lsn,
                           Callback<const PeerRequest&> send_request)
    : core_(core),
      repairer_(repairer),
      base_lsn_(base_lsn),
      send_request_(std::move(send_request)),
      oldest_discard_lsn_(base_lsn),
      copy_timer_(core.context.loop.create_timer([this] { continue_copy(); })) {
  // I15: a joiner that began empty has a discarded block only if a rewound pass has sent it one.
  start_pass(base_lsn != 0 ? Pass::discards : Pass::stamps);
  copy_timer_->start({});
}

void ResyncSource::start_pass(Pass pass) {
  pass_ = pass;
  next_scan_start_ = pass == Pass::stamps ? first_stamp_extent : 0;
  scanned_extents_.clear();
}

bool ResyncSource::is_complete() const {
  return pass_ == Pass::data && !next_scan_start_ && scanned_extents_.empty() &&
         unread_blocks_.mask.is_empty() && reads_.empty();
}

bool ResyncSource::has_lost_base() const {
  return oldest_discard_lsn_ != 0 && oldest_discard_lsn_ < core_.store.get_oldest_tracked_lsn();
}

bool ResyncSource::is_backlog_full() const {
  return !is_suspended_ && sent_.forwarded_bytes > durable_.forwarded_bytes + max_backlog;
}

uint64_t ResyncSource::get_remaining_bytes() const {
  const uint64_t live_bytes = core_.store.get_live_block_count() * block_size;
  return is_complete() ? 0 : live_bytes - std::min(live_bytes, sent_.copied_bytes);
}

void ResyncSource::on_progress(CopyProgress durable) {
  durable_ = durable;
  is_suspended_ = is_suspended_ && durable_ != sent_;
  copy_timer_->start_unless_pending({});
}

void ResyncSource::rewind_cursor() {
  const Lsn committed_lsn = core_.store.get_committed_state().position.lsn;
  const ExtentIndex end = pass_ == Pass::data ? find_first_unsent_extent() : 0;
  passed_ranges_.erase(passed_ranges_.begin(), passed_ranges_.upper_bound(end));
  passed_ranges_[end] = committed_lsn;
  if (oldest_discard_lsn_ == 0) {
    oldest_discard_lsn_ = committed_lsn;
  }
  start_pass(Pass::discards);
  unread_blocks_ = {};
  for (PendingRead& read : reads_) {
    read.blocks.mask = {};
  }
  is_suspended_ = true;
}

ExtentIndex ResyncSource::find_first_unsent_extent() const {
  ExtentIndex first =
      scanned_extents_.empty() ? next_scan_start_.value_or(max_extent_count) : scanned_extents_[0];
  if (!unread_blocks_.mask.is_empty()) {
    first = std::min(first, unread_blocks_.extent);
  }
  for (const PendingRead& read : reads_) {
    first = std::min(first, read.blocks.extent);
  }
  return first;
}

// The joiner has, or has been sent, the changes of `extent` up to the returned LSN.
Lsn ResyncSource::get_base_lsn(ExtentIndex extent) const {
  const auto range = passed_ranges_.upper_bound(extent);
  return range == passed_ranges_.end() ? base_lsn_ : range->second;
}

bool ResyncSource::is_window_open(const CopyPacer::Limits& limits) const {
  return !is_suspended_ && reads_.size() < limits.pending_read_count &&
         sent_.copied_bytes + reading_bytes_ < durable_.copied_bytes + limits.window_bytes;
}

void ResyncSource::continue_copy() {
  const TimePoint now = core_.get_time();
  for (int step = 0; step < max_steps_per_iteration; ++step) {
    const CopyPacer::Limits limits = pacer_.get_limits(now);
    if (!is_window_open(limits)) {
      return;
    }
    if (!unread_blocks_.mask.is_empty()) {
      start_read(
          {unread_blocks_.extent, take_blocks(unread_blocks_.mask, limits.read_block_count)});
    } else if (!scanned_extents_.empty()) {
      take_scanned_extent();
    } else if (next_scan_start_) {
      const ChangedExtents part = core_.store.scan_changed_extents(base_lsn_, *next_scan_start_);
      scanned_extents_.assign(part.extents.begin(), part.extents.end());
      next_scan_start_ = part.next;
      break;
    } else if (pass_ == Pass::discards) {
      start_pass(Pass::stamps);
    } else if (pass_ == Pass::stamps && reads_.empty()) {
      start_pass(Pass::data);
    } else {
      core_.schedule_update();
      return;
    }
  }
  copy_timer_->start(yield_delay);
}

// Sends the extent's discards, or leaves its other changes in unread_blocks_.
void ResyncSource::take_scanned_extent() {
  const ExtentIndex extent = scanned_extents_.front();
  scanned_extents_.pop_front();
  if (pass_ == Pass::data && is_stamp_extent(extent)) {
    return;
  }
  const BlockMask changed = core_.store.get_changed_blocks(extent, get_base_lsn(extent));
  const BlockMask mapped = core_.store.get_mapped_blocks(extent);
  if (pass_ != Pass::discards) {
    unread_blocks_ = {extent, changed & mapped};
  } else if (!mapped.contains(changed)) {
    send_blocks({.blocks = {extent, changed - mapped},
                 .source_lsn = core_.store.get_committed_state().position.lsn},
                sent_.copied_bytes);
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
  const BlockSet blocks = read->blocks;
  reading_bytes_ -= read->size;
  reads_.erase(read);
  copy_timer_->start_unless_pending({});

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
                 .source_lsn = core_.store.get_committed_state().position.lsn},
                sent_.copied_bytes);
  }
}

void ResyncSource::forward_record(const RecordHeader& header, ByteView data) {
  pacer_.record_foreground_bytes(data.size(), core_.get_time());
  copy_timer_->start_unless_pending({});
  const Lsn lsn = header.position.lsn;
  if (const auto* write = std::get_if<WriteBlocks>(&header.body)) {
    for (const BlockIndex block : write->blocks) {
      const BlockSet blocks = BlockSet::make_single(block);
      forward_blocks(blocks, {blocks.mask, data.first(block_size)}, lsn);
      data = data.subspan(block_size);
    }
  } else if (const auto* zero = std::get_if<ZeroBlocks>(&header.body)) {
    forward_blocks(zero->blocks, {}, lsn);
  }
}

void ResyncSource::forward_blocks(const BlockSet& blocks, const BlockData& contents, Lsn lsn) {
  const bool is_before_cursor =
      is_stamp_extent(blocks.extent)
          ? pass_ != Pass::discards
          : pass_ == Pass::data && blocks.extent < next_scan_start_.value_or(max_extent_count);
  if (contents.mapped.is_empty() ? is_suspended_ : !is_before_cursor) {
    return;
  }
  increment_counter<"replication.resync_forwarded">();
  for (PendingRead& read : reads_) {
    if (read.blocks.extent == blocks.extent) {
      read.blocks.mask -= blocks.mask;
    }
  }
  send_blocks({.blocks = blocks, .contents = contents, .source_lsn = lsn}, sent_.forwarded_bytes);
}

void ResyncSource::count_streamed_record(ByteView data) {
  sent_.forwarded_bytes += data.size() + message_overhead;
}

void ResyncSource::send_blocks(CopyBlocks message, uint64_t& byte_count) {
  byte_count += message.contents.data.size() + message_overhead;
  core_.statistics.resync_sent_bytes += message.contents.data.size();
  message.quota = std::max(core_.store.get_committed_state().quota.granted_count,
                           core_.store.get_live_block_count());
  message.progress = sent_;
  // In the data pass, an extent's discard is forwarded before its next stamp.
  if (pass_ == Pass::stamps && is_stamp_extent(message.blocks.extent)) {
    message.rewritten_extents = list_rewritten_extents(
        core_.store, message.blocks, [this](ExtentIndex extent) { return get_base_lsn(extent); });
  }
  send_request_(message);
}

}  // namespace fencevol
