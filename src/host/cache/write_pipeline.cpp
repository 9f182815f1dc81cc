#include "host/cache/write_pipeline.h"

#include <boost/container/static_vector.hpp>

#include <algorithm>

#include "base/counters.h"

namespace fencevol {
namespace {

// A flush of another disk waits behind at most this much in the connection and in the store.
constexpr size_t max_write_block_count = 64;
constexpr Duration slow_commit_time = 20ms;
// The write-back of this many dirty blocks is a flood, even if the disk has stopped writing.
constexpr uint64_t flood_backlog_block_count = 1024;

// How many windows all senders together may have in flight. The steps keep room for a sender that
// has nothing in flight, and beyond that for the blocks that another host waits for.
constexpr uint64_t busy_sender_window_count = 2;
constexpr uint64_t idle_sender_window_count = 3;
constexpr uint64_t recall_window_count = 4;

// The dirty_time of the blocks in recalled_blocks_.
constexpr TimePoint recalled_mark = TimePoint::min();

using BlockBatch = boost::container::static_vector<CachedBlock*, blocks_per_extent>;

}  // namespace

void SendWindow::add_write(uint64_t sequence, uint64_t block_count, uint64_t committed_sequence) {
  block_count_ = count_blocks(committed_sequence) + block_count;
  writes_.emplace_back(sequence, block_count);
}

uint64_t SendWindow::count_blocks(uint64_t committed_sequence) {
  while (!writes_.empty() && writes_.front().first <= committed_sequence) {
    block_count_ -= writes_.front().second;
    writes_.pop_front();
  }
  return block_count_;
}

GroupWrites::~GroupWrites() {
  pipeline_.remove_group(*this);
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
      sent_(loop, shard, sender, cache, crash_log) {}

bool WritePipeline::has_space(SendWindow& window) const {
  // Recalled blocks are served first, and would otherwise starve every sender.
  if (sent_.get_block_count() - sent_.get_recalled_block_count() < options_.window_blocks) {
    return true;
  }
  const uint64_t own_count = window.count_blocks(sent_.get_committed_sequence());
  // The write-back is served after the flushes, which would otherwise starve it.
  const uint64_t idle_count =
      &window == &background_window_ ? recall_window_count : idle_sender_window_count;
  const uint64_t window_count = own_count == 0 ? idle_count : busy_sender_window_count;
  return own_count < options_.window_blocks &&
         sent_.get_block_count() < window_count * options_.window_blocks &&
         loop_.get_time() - sent_.get_oldest_send_time() < slow_commit_time;
}

// Returns how many blocks the next write may carry if its first block belongs to `group`.
size_t WritePipeline::get_batch_limit(const GroupWrites& group, SendWindow* window) const {
  const bool is_flood = group.dirty_count_ > flood_backlog_block_count || group.is_flooding();
  if (window == nullptr || !is_flood || group.disk_ == nullptr ||
      !group.disk_->has_active_neighbour()) {
    return max_write_block_count;
  }
  increment_counter<"volume.flood_window">();
  const uint64_t limit = options_.flood_window_blocks;
  return std::min(max_write_block_count,
                  limit - std::min(limit, window->count_blocks(sent_.get_committed_sequence())));
}

bool WritePipeline::has_space_for_recall() const {
  return sent_.get_block_count() < recall_window_count * options_.window_blocks;
}

// Sends the blocks at the front of `list` for which `is_due` holds, as far as `window` allows.
template <class List, class Predicate>
void WritePipeline::send_prefix(List& list, SendWindow* window, Predicate is_due) {
  while (!list.empty() && (window == nullptr || has_space(*window))) {
    const size_t batch_limit = get_batch_limit(*list.front().group, window);
    BlockBatch batch;
    for (CachedBlock& block : list) {
      if (batch.size() == batch_limit || !is_due(block)) {
        break;
      }
      batch.push_back(&block);
    }
    if (batch.empty()) {
      return;
    }
    send_blocks({batch.data(), batch.size()}, window);
  }
}

bool WritePipeline::mark_dirty(CachedBlock& block, GroupWrites& group) {
  if (block.group == &group) {
    return false;
  }
  if (block.is_dirty()) {
    // A flush of the other group must still cover that group's version.
    send_blocks(std::array{&block}, nullptr);
  }
  cache_.pin_block(block);
  block.group = &group;
  block.dirty_serial = ++dirty_serial_;
  block.dirty_time = loop_.get_time();
  group.dirty_blocks_.push_back(block);
  ++group.dirty_count_;
  dirty_blocks_.push_back(block);
  return true;
}

void WritePipeline::zero_blocks(const BlockSet& blocks, Callback<> done) {
  const uint64_t sequence = sent_.get_sent_sequence() + 1;
  (cache_.get_contents(shard_, blocks.extent).cached & blocks.mask)
      .for_each_block([&](uint32_t offset) {
        CachedBlock& block = *cache_.find_block(shard_, blocks.get_block(offset));
        if (block.is_dirty()) {
          mark_clean(block, sequence);
          budget_.release(1);
          credit_->release_credit(1);
        }
      });
  sent_.send_zero(blocks);
  commit_waiters_.emplace(sequence, CommitWaiter{nullptr, std::move(done)});
}

bool WritePipeline::is_committed(const GroupWrites& group) const {
  return group.dirty_count_ == 0 && group.last_sequence_ <= sent_.get_committed_sequence();
}

void WritePipeline::flush(GroupWrites& group, Callback<> done) {
  const bool was_flushing = !group.flushes_.empty();
  group.flushes_.push_back({dirty_serial_, std::move(done)});
  if (!was_flushing) {
    advance_flushes(group);
    if (!group.flushes_.empty()) {
      flushing_groups_.push_back(&group);
    }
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
    if (recalled_blocks_.empty() && has_space_for_recall()) {
      send_recalled_blocks({dirty_blocks.data(), dirty_blocks.size()});
    } else {
      queue_recalled_blocks({dirty_blocks.data(), dirty_blocks.size()});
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
  send_blocks({batch.data(), batch.size()}, nullptr);
  journal.last_sequence_ = sent_.get_sent_sequence();
}

void WritePipeline::queue_recalled_blocks(std::span<CachedBlock* const> blocks) {
  increment_counter<"volume.recall_queued">();
  for (CachedBlock* block : blocks) {
    if (std::exchange(block->dirty_time, recalled_mark) != recalled_mark) {
      block->age_hook.unlink();
      recalled_blocks_.push_back(*block);
    }
  }
}

void WritePipeline::send_recalled_blocks(std::span<CachedBlock* const> blocks) {
  send_blocks(blocks, nullptr, true);
}

// A block stays queued only while a write is in flight, whose commit calls this again.
void WritePipeline::advance_recall_queue() {
  while (!recalled_blocks_.empty() && has_space_for_recall()) {
    BlockBatch batch;
    for (auto block = recalled_blocks_.begin();
         block != recalled_blocks_.end() && batch.size() < max_write_block_count; ++block) {
      batch.push_back(&*block);
    }
    send_recalled_blocks({batch.data(), batch.size()});
  }
}

void WritePipeline::write_back_in_background() {
  if (dirty_blocks_.empty()) {
    return;
  }
  const TimePoint due_time =
      budget_.is_under_pressure() ? TimePoint::max() : loop_.get_time() - options_.dirty_timeout;
  const uint64_t previous_sequence = sent_.get_sent_sequence();
  send_prefix(dirty_blocks_, &background_window_, [this, due_time](const CachedBlock& block) {
    return block.dirty_time <= due_time || block.dirty_serial <= expired_serial_;
  });
  if (sent_.get_sent_sequence() != previous_sequence) {
    flush_turn_count_ = 0;
  }
}

void WritePipeline::expire_dirty_blocks() {
  expired_serial_ = dirty_serial_;
  write_back_in_background();
}

void WritePipeline::handle_commit(const CommitNotice& notice) {
  const uint64_t block_count = sent_.handle_commit(notice.sequence);
  budget_.release(block_count);
  if (credit_ != nullptr) {
    credit_->commit_credit(block_count, notice.credit);
  }
  advance_recall_queue();
  advance_flushing_groups();
  write_back_in_background();
  while (!commit_waiters_.empty() &&
         commit_waiters_.begin()->first <= sent_.get_committed_sequence()) {
    commit_waiters_.extract(commit_waiters_.begin()).mapped().done();
  }
}

void WritePipeline::discard_dirty_blocks() {
  dirty_blocks_.splice(dirty_blocks_.end(), recalled_blocks_);
  while (!dirty_blocks_.empty()) {
    mark_clean(dirty_blocks_.front(), 0);
  }
}

void WritePipeline::remove_group(GroupWrites& group) {
  send_group(group);
  std::erase(flushing_groups_, &group);
  // Destroyed after the loop, because a callback may own another group.
  std::vector<Callback<>> callbacks;
  for (auto next = commit_waiters_.begin(); next != commit_waiters_.end();) {
    const auto waiter = next++;
    if (waiter->second.group == &group) {
      callbacks.push_back(std::move(commit_waiters_.extract(waiter).mapped().done));
    }
  }
}

void WritePipeline::send_blocks(std::span<CachedBlock* const> blocks, SendWindow* window,
                                bool is_recalled) {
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
    mark_clean(*block, sequence);
  }
  if (window != nullptr) {
    window->add_write(sequence, batch.size(), sent_.get_committed_sequence());
  }
}

void WritePipeline::send_group(GroupWrites& group) {
  if (group.dirty_count_ > 0) {
    send_prefix(group.dirty_blocks_, nullptr, [](const CachedBlock&) { return true; });
  }
}

// The write numbered `sequence` carries or supersedes the block's dirty version.
void WritePipeline::mark_clean(CachedBlock& block, uint64_t sequence) {
  GroupWrites& group = *std::exchange(block.group, nullptr);
  group.last_sequence_ = sequence;
  --group.dirty_count_;
  block.group_hook.unlink();
  block.age_hook.unlink();
  cache_.unpin_block(block);
}

// While the groups share one window, the first can take all of it, so they are first in turn.
// The write-back has its turn after theirs.
void WritePipeline::advance_flushing_groups() {
  if (!flushing_groups_.empty() && flush_turn_count_ >= flushing_groups_.size()) {
    write_back_in_background();
  }
  const uint64_t previous_sequence = sent_.get_sent_sequence();
  for (GroupWrites* group : flushing_groups_) {
    advance_flushes(*group);
  }
  if (sent_.get_sent_sequence() != previous_sequence) {
    std::ranges::rotate(flushing_groups_, flushing_groups_.begin() + 1);
    ++flush_turn_count_;
  }
  std::erase_if(flushing_groups_, [](const GroupWrites* group) { return group->flushes_.empty(); });
}

void WritePipeline::advance_flushes(GroupWrites& group) {
  while (!group.flushes_.empty()) {
    const auto is_due = [serial = group.flushes_.front().dirty_serial](const CachedBlock& block) {
      return block.dirty_serial <= serial;
    };
    send_prefix(group.dirty_blocks_, &group.window_, is_due);
    if (!group.dirty_blocks_.empty() && is_due(group.dirty_blocks_.front())) {
      return;
    }
    commit_waiters_.emplace(group.last_sequence_,
                            CommitWaiter{&group, std::move(group.flushes_.front().done)});
    group.flushes_.pop_front();
  }
}

}  // namespace fencevol
