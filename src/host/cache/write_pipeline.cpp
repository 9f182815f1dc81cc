#include "host/cache/write_pipeline.h"
#include "base/experiment.h"

#include <boost/container/static_vector.hpp>

#include <algorithm>

#include "base/config.h"
#include "base/counters.h"

namespace fencevol {
namespace {

// What the writes of a session may add to the round trip, besides the commit.
constexpr Duration transit_queue_delay = 1500us;
// A busy data thread of the primary adds a few milliseconds to every round trip.
constexpr Duration transit_start_delay = 10ms;
// The transit includes the wait for an iteration of the primary's thread, of which a commit takes
// several. Shorter iterations would lower that thread's throughput (journal/fleet-variants.md).
constexpr Duration max_iteration_delay = 5ms;
// Waiting would save no message, and only delay the next flush (journal/fleet-variants.md).
constexpr uint32_t large_write_block_count = 16;

// A flush carries the blocks that expire within this time, or within half of dirty_timeout. They
// then need no message of their own (journal/roofline.md).
constexpr Duration max_write_back_lead_time = 50ms;
constexpr Duration expiry_scan_interval = 5ms;

// A fair share can be so low that a flush would outlast the guest's timeout, which is usually 30 s.
constexpr Duration flush_overdue_time = 10s;
// That time doubles from this many blocks in flight, because all disks may become overdue together.
constexpr uint64_t max_overdue_block_count = 16;

using BlockBatch = boost::container::static_vector<CachedBlock*, blocks_per_extent>;

// Returns the blocks at the front of `list` that one write may carry.
BlockBatch get_first_blocks(auto& list) {
  BlockBatch batch;
  for (auto block = list.begin();
       block != list.end() && batch.size() < FairScheduler::max_turn_block_count; ++block) {
    batch.push_back(&*block);
  }
  return batch;
}

}  // namespace

GroupWrites::~GroupWrites() {
  pipeline_.remove_group(*this);
}

bool GroupWrites::is_window_open() const {
  return pipeline_.is_window_open(*this);
}

uint64_t GroupWrites::send_blocks(uint64_t max_block_count) {
  return pipeline_.send_due_blocks(*this, max_block_count);
}

bool GroupWrites::has_due_blocks() const {
  return dirty_count_ > 0 && pipeline_.is_due(dirty_blocks_.front());
}

bool GroupWrites::is_overdue() const {
  const bool is_queue_short = pipeline_.sent_.get_block_count() < max_overdue_block_count;
  return !flushes_.empty() && pipeline_.loop_.get_time() - flushes_.front().start_time >=
                                  (is_queue_short ? 1 : 2) * flush_overdue_time;
}

WritePipeline::WritePipeline(EventLoop& loop, ShardId shard, PrimarySender& sender,
                             BlockCache& cache, CrashLog& crash_log, DirtyBudget& budget,
                             CreditBalance* credit, WritebackOptions options)
    : loop_(loop),
      shard_(shard),
      cache_(cache),
      budget_(budget),
      credit_(credit),
      options_(options),
      sent_(loop, shard, sender, cache, crash_log),
      scheduler_(loop),
      serve_timer_(loop.create_timer([this] { scheduler_.serve_flows(); })) {}

// A group that has nothing in flight does not wait for the commits of a busy one.
bool WritePipeline::is_window_open(const GroupWrites& group) const {
  const uint64_t window_count = group.last_sequence_ <= sent_.get_committed_sequence() ? 2 : 1;
  return sent_.get_block_count() - sent_.get_recalled_block_count() <
         window_count * options_.window_blocks;
}

bool WritePipeline::is_recall_window_open() const {
  return sent_.get_recalled_block_count() < options_.window_blocks;
}

bool WritePipeline::is_due(const CachedBlock& block) const {
  return block.dirty_serial <= std::max(block.group->due_serial_, expired_serial_) ||
         block.dirty_time <= expired_time_ || budget_.is_under_pressure();
}

uint64_t WritePipeline::send_due_blocks(GroupWrites& group, uint64_t max_block_count) {
  BlockBatch batch;
  for (CachedBlock& block : group.dirty_blocks_) {
    if (batch.size() == max_block_count || !is_due(block)) {
      break;
    }
    batch.push_back(&block);
  }
  if (!batch.empty()) {
    send_blocks({batch.data(), batch.size()});
  }
  return batch.size();
}

bool WritePipeline::mark_dirty(CachedBlock& block, GroupWrites& group) {
  if (block.group == &group) {
    return false;
  }
  if (block.is_dirty()) {
    // A flush of the other group must still cover that group's version.
    send_blocks(std::array{&block});
  }
  cache_.pin_block(block);
  block.group = &group;
  block.dirty_serial = ++dirty_serial_;
  block.dirty_time = loop_.get_time();
  group.dirty_blocks_.push_back(block);
  if (group.dirty_count_++ == 0) {
    dirty_groups_.push_back(group);
  }
  return true;
}

// A dirty_timeout above the default asks for rewrites to be absorbed.
void WritePipeline::record_write(GroupWrites& group, uint32_t block_count) {
  if (block_count >= large_write_block_count &&
      options_.dirty_timeout <= HostSettings{}.dirty_timeout) {
    increment_counter<"volume.large_write_back">();
    group.due_serial_ = dirty_serial_;
    scheduler_.activate_flow(group);
    serve_timer_->start_unless_pending(0ns);  // After the write's reply.
  }
}

void WritePipeline::zero_blocks(const BlockSet& blocks, Callback<> done) {
  const uint64_t sequence = sent_.get_sent_sequence() + 1;
  (cache_.get_contents(shard_, blocks.extent).cached & blocks.mask)
      .for_each_block([&](uint32_t offset) {
        CachedBlock& block = *cache_.find_block(shard_, blocks.get_block(offset));
        if (block.is_dirty()) {
          GroupWrites& group = *block.group;
          mark_clean(block, sequence);
          advance_flushes(group);
          budget_.release(1);
          credit_->release_credit(1);
        }
      });
  sent_.send_zero(blocks);
  add_commit_waiter(sequence, nullptr, std::move(done));
}

bool WritePipeline::is_committed(const GroupWrites& group) const {
  return group.dirty_count_ == 0 && group.last_sequence_ <= sent_.get_committed_sequence();
}

void WritePipeline::flush(GroupWrites& group, Callback<> done) {
  if (group.dirty_count_ == 0) {
    add_commit_waiter(group.last_sequence_, &group, std::move(done));
    return;
  }
  group.due_serial_ = dirty_serial_;
  const TimePoint now = loop_.get_time();
  group.flushes_.push_back({dirty_serial_, now, std::move(done)});
  scheduler_.activate_flow(group);
  scheduler_.serve_flows();
  const TimePoint expired_time =
      now - options_.dirty_timeout + std::min(max_write_back_lead_time, options_.dirty_timeout / 2);
  if (shard_ != metadata_shard && expired_time - expiry_scan_interval >= expired_time_) {
    write_back_until(expired_time);
  }
}

LockClient::WritebackState WritePipeline::write_back(const BlockSet& blocks) {
  BlockBatch dirty_blocks;
  LockClient::WritebackState state;
  (cache_.get_contents(shard_, blocks.extent).cached & blocks.mask)
      .for_each_block([&](uint32_t offset) {
        CachedBlock& block = *cache_.find_block(shard_, blocks.get_block(offset));
        if (block.is_dirty()) {
          dirty_blocks.push_back(&block);
        }
        if (block.is_dirty() || block.sequence != 0) {
          state.uncommitted.set(offset);
          state.sequence = std::max(state.sequence, block.sequence);
        }
      });
  if (!dirty_blocks.empty()) {
    if (recalled_blocks_.empty() && is_recall_window_open()) {
      send_blocks({dirty_blocks.data(), dirty_blocks.size()}, true);
    } else {
      increment_counter<"volume.recall_queued">();
      for (CachedBlock* block : dirty_blocks) {
        if (!block->age_hook.is_linked()) {
          recalled_blocks_.push_back(*block);
        }
      }
    }
    state.sequence = sent_.get_sent_sequence();
  }
  return state;
}

void WritePipeline::write_through(std::span<const BlockIndex> blocks) {
  BlockBatch batch;
  for (const BlockIndex block : blocks) {
    batch.push_back(cache_.find_block(shard_, block));
  }
  GroupWrites& journal = *batch.front()->group->journal_;
  send_blocks({batch.data(), batch.size()});
  journal.last_sequence_ = sent_.get_sent_sequence();
}

// A block stays queued only while a write is in flight, whose commit calls this again.
void WritePipeline::advance_recall_queue() {
  while (!recalled_blocks_.empty() && is_recall_window_open()) {
    const BlockBatch batch = get_first_blocks(recalled_blocks_);
    send_blocks({batch.data(), batch.size()}, true);
  }
}

void WritePipeline::write_back_in_background() {
  if (!dirty_groups_.empty()) {
    write_back_until(loop_.get_time() - options_.dirty_timeout);
  }
}

void WritePipeline::write_back_until(TimePoint dirty_time) {
  expired_time_ = std::max(expired_time_, dirty_time);
  for (GroupWrites& group : dirty_groups_) {
    scheduler_.activate_flow(group);
  }
  scheduler_.serve_flows();
}

void WritePipeline::expire_dirty_blocks() {
  expired_serial_ = dirty_serial_;
  write_back_in_background();
}

void WritePipeline::handle_commit(const CommitNotice& notice) {
  trace_event(TraceKind::host_commit, to_integer(shard_), 0, notice.sequence);
  update_rate(notice);
  const uint64_t block_count = sent_.handle_commit(notice.sequence);
  budget_.release(block_count);
  if (credit_ != nullptr) {
    credit_->commit_credit(block_count, notice.credit);
  }
  advance_recall_queue();
  scheduler_.serve_flows();
  while (!commit_waiters_.empty() &&
         commit_waiters_.front().sequence <= sent_.get_committed_sequence()) {
    std::pop_heap(commit_waiters_.begin(), commit_waiters_.end());
    Callback<> done = std::move(commit_waiters_.back().done);
    commit_waiters_.pop_back();
    done();
  }
}

void WritePipeline::update_rate(const CommitNotice& notice) {
  if (!transit_rate_) {
    return;
  }
  if (const std::optional<TimePoint> send_time = sent_.find_send_time(notice.sequence)) {
    const TimePoint now = loop_.get_time();
    transit_rate_->record_delay(now, now - *send_time - notice.commit_delay,
                                std::min(notice.commit_delay, max_iteration_delay));
  }
  scheduler_.set_block_interval(
      std::max(notice.block_interval, transit_rate_->get_block_interval()));
}

void WritePipeline::resend_writes() {
  sent_.resend_writes();
  if (credit_ != nullptr) {
    transit_rate_.emplace(transit_start_delay, transit_queue_delay,
                          RateController::max_block_interval);
  }
}

void WritePipeline::discard_dirty_blocks() {
  while (!dirty_groups_.empty()) {
    mark_clean(dirty_groups_.front().dirty_blocks_.front(), 0);
  }
}

void WritePipeline::remove_group(GroupWrites& group) {
  group.unlink();
  send_group(group);
  const auto removed = std::ranges::partition(
      commit_waiters_, [&](const CommitWaiter& waiter) { return waiter.group != &group; });
  // Destroyed last, because a callback may own another group.
  const std::vector<CommitWaiter> waiters(std::move_iterator(removed.begin()),
                                          std::move_iterator(removed.end()));
  commit_waiters_.erase(removed.begin(), removed.end());
  std::make_heap(commit_waiters_.begin(), commit_waiters_.end());
}

void WritePipeline::send_blocks(std::span<CachedBlock* const> blocks, bool is_recalled) {
  // I19: the journal records that describe a metadata block precede it in the shard's log.
  for (const CachedBlock* block : blocks) {
    if (block->is_dirty() && block->group->journal_ != nullptr) {
      send_group(*block->group->journal_);
    }
  }
  // A journal block among `blocks` has just been sent.
  BlockBatch batch;
  std::ranges::copy_if(blocks, std::back_inserter(batch), &CachedBlock::is_dirty);
  const uint64_t sequence = sent_.send_blocks({batch.data(), batch.size()}, is_recalled);
  for (CachedBlock* block : batch) {
    GroupWrites& group = *block->group;
    mark_clean(*block, sequence);
    advance_flushes(group);
  }
}

void WritePipeline::send_group(GroupWrites& group) {
  while (group.dirty_count_ > 0) {
    const BlockBatch batch = get_first_blocks(group.dirty_blocks_);
    send_blocks({batch.data(), batch.size()});
  }
}

// The write numbered `sequence` carries or supersedes the block's dirty version.
void WritePipeline::mark_clean(CachedBlock& block, uint64_t sequence) {
  GroupWrites& group = *std::exchange(block.group, nullptr);
  group.last_sequence_ = sequence;
  if (--group.dirty_count_ == 0) {
    group.dirty_hook_.unlink();
  }
  block.group_hook.unlink();
  block.age_hook.unlink();
  cache_.unpin_block(block);
}

// A flush that has sent its last block waits for the commit of that write.
void WritePipeline::advance_flushes(GroupWrites& group) {
  const uint64_t first_serial =
      group.dirty_count_ == 0 ? UINT64_MAX : group.dirty_blocks_.front().dirty_serial;
  auto flush = group.flushes_.begin();
  for (; flush != group.flushes_.end() && flush->dirty_serial < first_serial; ++flush) {
    add_commit_waiter(group.last_sequence_, &group, std::move(flush->done));
  }
  group.flushes_.erase(group.flushes_.begin(), flush);
}

void WritePipeline::add_commit_waiter(uint64_t sequence, const GroupWrites* group,
                                      Callback<> done) {
  commit_waiters_.push_back({sequence, ++commit_waiter_count_, group, std::move(done)});
  std::push_heap(commit_waiters_.begin(), commit_waiters_.end());
}

}  // namespace fencevol
