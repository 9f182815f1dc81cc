#include "host/cache/sent_writes.h"

#include "base/check.h"
#include "base/counters.h"

namespace fencevol {

uint64_t SentWrites::send_blocks(std::span<CachedBlock* const> blocks, bool is_recalled) {
  sent_sequence_ += shard_ != metadata_shard ? blocks.size() : 1;
  Write write{.sequence = sent_sequence_, .is_recalled = is_recalled};
  write.blocks.reserve(blocks.size());
  write.data.reserve(blocks.size() * block_size);
  for (CachedBlock* block : blocks) {
    write.blocks.push_back(block->block);
    write.data.insert(write.data.end(), block->data.begin(), block->data.end());
    if (std::exchange(block->sequence, write.sequence) == 0) {
      cache_.pin_block(*block);
    }
  }
  start_write(std::move(write));
  return sent_sequence_;
}

void SentWrites::send_zero(const BlockSet& blocks) {
  (cache_.get_contents(shard_, blocks.extent).cached & blocks.mask)
      .for_each_block([&](uint32_t offset) {
        CachedBlock& block = *cache_.find_block(shard_, blocks.get_block(offset));
        if (std::exchange(block.sequence, 0) != 0) {
          cache_.unpin_block(block);
        }
      });
  cache_.drop_blocks(shard_, blocks);
  cache_.add_zero_blocks(shard_, blocks);
  start_write({.sequence = ++sent_sequence_, .zeroed = blocks});
}

uint64_t SentWrites::handle_commit(uint64_t sequence) {
  FENCEVOL_CHECK(sequence <= sent_sequence_, "sequence {} was never sent", sequence);
  committed_sequence_ = std::max(committed_sequence_, sequence);
  uint64_t block_count = 0;
  for (; !writes_.empty() && writes_.front().sequence <= committed_sequence_; writes_.pop_front()) {
    const Write& write = writes_.front();
    for (const BlockIndex index : write.blocks) {
      CachedBlock* block = cache_.find_block(shard_, index);
      if (block != nullptr && block->sequence == write.sequence) {
        block->sequence = 0;
        cache_.unpin_block(*block);
      }
    }
    block_count += write.blocks.size();
    recalled_block_count_ -= write.is_recalled ? write.blocks.size() : 0;
  }
  block_count_ -= block_count;
  return block_count;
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
  for (const Write& write : writes_) {
    increment_counter<"volume.resend_write">();
    send_write(write);
  }
}

// I13: the last part keeps the write's sequence. If the whole write has taken effect, the primary
// therefore recognizes every part as a duplicate.
void SentWrites::split_writes(size_t max_block_count) {
  increment_counter<"volume.writes_split">();
  for (Write& write : std::exchange(writes_, {})) {
    const size_t block_count = write.blocks.size();
    if (block_count <= max_block_count) {
      writes_.push_back(std::move(write));
      continue;
    }
    for (size_t begin = 0; begin < block_count; begin += max_block_count) {
      const size_t count = std::min(max_block_count, block_count - begin);
      const auto blocks = std::span(write.blocks).subspan(begin, count);
      const ByteView data = ByteView(write.data).subspan(begin * block_size, count * block_size);
      const uint64_t sequence = write.sequence - (block_count - begin - count);
      for (const BlockIndex index : blocks) {
        CachedBlock* block = cache_.find_block(shard_, index);
        if (block != nullptr && block->sequence == write.sequence) {
          block->sequence = sequence;
        }
      }
      writes_.push_back({.sequence = sequence,
                         .blocks = {blocks.begin(), blocks.end()},
                         .data = {data.begin(), data.end()},
                         .send_time = write.send_time,
                         .is_recalled = write.is_recalled});
    }
  }
}

void SentWrites::start_write(Write write) {
  write.send_time = loop_.get_time();
  block_count_ += write.blocks.size();
  recalled_block_count_ += write.is_recalled ? write.blocks.size() : 0;
  send_write(writes_.emplace_back(std::move(write)));
}

void SentWrites::send_write(const Write& write) {
  if (write.blocks.empty()) {
    sender_.send_message(ZeroRequest{write.sequence, write.zeroed});
  } else {
    sender_.send_message(WriteRequest{write.sequence, write.blocks, write.data});
  }
}

}  // namespace fencevol
