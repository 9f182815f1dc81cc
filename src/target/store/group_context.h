// What the components of a store share.
#pragma once

#include <atomic>

#include "target/store/block_checksum.h"
#include "target/store/compaction/segment_summaries.h"
#include "target/store/compaction/young_generation.h"
#include "target/store/quota_table.h"
#include "target/store/segment_pool.h"
#include "target/store/superblock.h"

namespace fencevol {

// Written by one group's thread and read by any. See StoreStatistics.
struct GroupStatistics {
  std::atomic<uint64_t> appended_bytes = 0;
  std::atomic<uint64_t> log_bytes = 0;
  std::atomic<uint64_t> compaction_bytes = 0;
  std::atomic<uint64_t> compaction_read_bytes = 0;
  std::atomic<uint64_t> checkpoint_bytes = 0;
  std::atomic<uint64_t> checkpoint_count = 0;
  std::atomic<uint64_t> log_write_count = 0;
  std::atomic<Duration::rep> total_log_write_ticks = 0;
  std::atomic<Duration::rep> max_log_write_ticks = 0;
  std::atomic<uint64_t> corrupt_block_count = 0;
};

// Shared by all groups. Thread-safe.
struct SharedStoreState {
  explicit SharedStoreState(const Superblock& superblock)
      : superblock(superblock),
        pool(superblock.layout),
        quotas(superblock.layout, superblock.parameters.shard_groups.size()) {}

  const Superblock superblock;  // As it was when the store was opened.
  SegmentPool pool;
  QuotaTable quotas;
  std::atomic<bool> is_overwritten = false;  // Truncated, or written by another program.
};

// Shared by the components of one group, which it outlives.
struct GroupContext {
  GroupContext(EventLoop& loop, SharedStoreState& shared, uint32_t group, uint64_t cache_size)
      : loop(loop),
        layout(shared.superblock.layout),
        nonce(shared.superblock.nonce),
        checksums(shared.superblock.parameters.cluster_id),
        initial_checksum_key(shared.superblock.identity.checksum_key),
        has_old_format(shared.superblock.identity.store_id == StoreId{}),
        group(group),
        pool(shared.pool),
        quotas(shared.quotas),
        is_overwritten(shared.is_overwritten),
        cache(layout, cache_size / layout.group_count),
        segments(layout, cache),
        summaries(layout),
        young(layout, segments, cache_size / layout.group_count) {}

  // Returns a long-lived buffer for I/O. Small stores are not worth 2 MiB for each buffer.
  AlignedBuffer allocate_buffer(uint32_t block_count) const {
    const size_t size = size_t{block_count} * block_size;
    return layout.get_size() < 256 * mebibyte ? AlignedBuffer(size)
                                              : AlignedBuffer::make_contiguous(size);
  }

  // Precedes the use of block `index` of `result` as data. Only `checksum` tells whether its stored
  // zeros stand for the ZeroPattern, or for zeros, as in format versions 1 to 3.
  void resolve_zero_sectors(const TransferResult& result, size_t index, uint32_t checksum) const {
    const auto sectors = result.zero_sectors.find(index);
    const MutableByteView block = get_blocks(result.buffer, index, 1);
    if (sectors != result.zero_sectors.end() && !checksums.is_intact(block, checksum)) {
      ZeroPattern(nonce).fill_sectors(block, sectors->second);
    }
  }

  // If so, a block that differs from its checksum says nothing about the data that was saved.
  bool has_lost_contents() {
    if (const Status status = file->get_file().check_identity();
        !status && status.error().code == ErrorCode::corruption) {
      is_overwritten = true;
    }
    return is_overwritten;
  }

  bool may_log_wait() const { return pool.get_deficit() > layout.get_compaction_margin(); }

  void reduce_reserve_if_overcommitted() {
    if (quotas.is_overcommitted() && may_log_wait()) {
      pool.reduce_checkpoint_reserve();
    }
  }

  EventLoop& loop;
  const StoreLayout layout;
  const StoreNonce nonce;
  BlockChecksum checksums;
  const uint64_t initial_checksum_key;  // Of the superblock, when the store was opened.
  const bool has_old_format;            // The store had version 1, 2 or 3 when it was opened.
  const uint32_t group;
  SegmentPool& pool;
  QuotaTable& quotas;
  std::atomic<bool>& is_overwritten;
  LogCache cache;
  SegmentTable segments;
  SegmentSummaries summaries;
  YoungGeneration young;
  // The generations of the last checkpoint that has begun, and of the last one that is durable.
  uint64_t started_generation = 0;
  uint64_t durable_generation = 0;
  GroupStatistics statistics;
  std::unique_ptr<StoreFile> file;
};

}  // namespace fencevol
