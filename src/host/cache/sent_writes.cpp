#include "host/cache/sent_writes.h"
#include "base/experiment.h"

#include <boost/container/static_vector.hpp>

#include "base/check.h"
#include "base/counters.h"

namespace fencevol {

uint64_t SentWrites::send_blocks(std::span<CachedBlock* const> blocks, bool is_recalled) {
  sent_sequence_ += shard_ != metadata_shard ? blocks.size() : 1;
  crash_log_.record_write(shard_, sent_sequence_, blocks);
  Write& write = append_write(sent_sequence_);
  write.is_recalled = is_recalled;
  write.blocks.reserve(blocks.size());
  write.buffers.reserve(blocks.size());
  for (CachedBlock* block : blocks) {
    write.blocks.push_back(block->block);
    write.buffers.push_back(get_snapshot(*block));
    if (std::exchange(block->sequence, write.sequence) == 0) {
      cache_.pin_block(*block);
    }
  }
  start_write(write);
  return sent_sequence_;
}

void SentWrites::send_zero(const BlockSet& blocks) {
  crash_log_.record_zero(shard_, ++sent_sequence_, blocks);
  (cache_.get_contents(shard_, blocks.extent).cached & blocks.mask)
      .for_each_block([&](uint32_t offset) {
        CachedBlock& block = *cache_.find_block(shard_, blocks.get_block(offset));
        crash_log_.forget_block(block);
        if (std::exchange(block.sequence, 0) != 0) {
          cache_.unpin_block(block);
        }
      });
  cache_.drop_blocks(shard_, blocks);
  cache_.add_zero_blocks(shard_, blocks);
  Write& write = append_write(sent_sequence_);
  write.zeroed = blocks;
  start_write(write);
}

uint64_t SentWrites::handle_commit(uint64_t sequence) {
  FENCEVOL_CHECK(sequence <= sent_sequence_, "sequence {} was never sent", sequence);
  committed_sequence_ = std::max(committed_sequence_, sequence);
  crash_log_.record_commit(shard_, committed_sequence_);
  uint64_t block_count = 0;
  for (; !writes_.empty() && writes_.front().sequence <= committed_sequence_; writes_.pop_front()) {
    const Write& write = writes_.front();
    for (const BlockIndex index : write.blocks) {
      CachedBlock* block = cache_.find_block(shard_, index);
      if (block != nullptr && block->sequence == write.sequence) {
        block->sequence = 0;
        if (!block->is_dirty()) {
          crash_log_.forget_block(*block);
        }
        cache_.unpin_block(*block);
      }
    }
    block_count += write.blocks.size();
    recalled_block_count_ -= write.is_recalled ? write.blocks.size() : 0;
  }
  block_count_ -= block_count;
  return block_count;
}

std::optional<TimePoint> SentWrites::find_send_time(uint64_t sequence) const {
  const auto write = std::ranges::lower_bound(writes_, sequence, {}, &Write::sequence);
  return write != writes_.end() && write->sequence == sequence ? write->send_time : std::nullopt;
}

// I13: the same sequences let the primary recognize those that have taken effect.
void SentWrites::resend_writes() {
  if (writes_.empty()) {
    return;
  }
  // A session starts each message anew, so the sessions may be too short for a write of this size.
  if (const Write& first = writes_.front(); shard_ != metadata_shard &&
                                            first.sequence == first_resent_sequence_ &&
                                            first.blocks.size() > 1) {
    split_writes((first.blocks.size() + 1) / 2);
  }
  first_resent_sequence_ = writes_.front().sequence;
  for (Write& write : writes_) {
    write.send_time.reset();
    increment_counter<"volume.resend_write">();
    send_write(write);
  }
}

// I13: the last part keeps the write's sequence. If the whole write has taken effect, the primary
// therefore recognizes every part as a duplicate.
void SentWrites::split_writes(size_t max_block_count) {
  increment_counter<"volume.writes_split">();
  boost::circular_buffer<Write> whole_writes;
  whole_writes.swap(writes_);
  for (Write& write : whole_writes) {
    const size_t block_count = write.blocks.size();
    if (block_count <= max_block_count) {
      Write& kept = append_write(write.sequence);
      kept = std::move(write);
      continue;
    }
    for (size_t begin = 0; begin < block_count; begin += max_block_count) {
      const size_t end = std::min(begin + max_block_count, block_count);
      Write& part = append_write(write.sequence - (block_count - end));
      part.is_recalled = write.is_recalled;
      for (size_t index = begin; index < end; ++index) {
        part.blocks.push_back(write.blocks[index]);
        part.buffers.push_back(std::move(write.buffers[index]));
        CachedBlock* block = cache_.find_block(shard_, write.blocks[index]);
        if (block != nullptr && block->sequence == write.sequence) {
          block->sequence = part.sequence;
        }
      }
    }
  }
}

SentWrites::Write& SentWrites::append_write(uint64_t sequence) {
  if (writes_.full()) {
    writes_.set_capacity(2 * writes_.size() + 2);
  }
  writes_.push_back({.sequence = sequence});
  return writes_.back();
}

BlockBuffer SentWrites::get_snapshot(const CachedBlock& block) {
  if (shard_ != metadata_shard) {
    return block.buffer;
  }
  BlockBuffer copy = cache_.get_pool().allocate_buffer();
  copy_block(block.buffer.get_data(), copy.get_data());
  return copy;
}

void SentWrites::start_write(Write& write) {
  write.send_time = loop_.get_time();
  trace_event(TraceKind::host_send, to_integer(shard_), write.blocks.size(), write.sequence);
  block_count_ += write.blocks.size();
  recalled_block_count_ += write.is_recalled ? write.blocks.size() : 0;
  send_write(write);
}

void SentWrites::send_write(const Write& write) {
  if (write.blocks.empty()) {
    sender_.send_message(ZeroRequest{write.sequence, write.zeroed});
    return;
  }
  boost::container::static_vector<ByteView, blocks_per_extent> data;
  for (const BlockBuffer& buffer : write.buffers) {
    data.push_back(buffer.get_bytes());
  }
  sender_.send_write(write.sequence, {write.blocks.data(), write.blocks.size()},
                     {data.data(), data.size()});
}

}  // namespace fencevol
