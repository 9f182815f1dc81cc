#include "shard_oracle.h"

#include <gtest/gtest.h>

#include <cstring>

#include "base/checksum.h"
#include "target/replication/log_history.h"

namespace fencevol {

Bytes ShardOracle::make_block(uint64_t value) {
  Bytes block(block_size, static_cast<uint8_t>(value % 251 + 1));
  std::memcpy(block.data(), &value, sizeof(value));
  // As in a page of ext4. All such blocks have the same CRC32C.
  const uint32_t checksum = compute_crc32c(ByteView(block).first(block_size - sizeof(uint32_t)));
  std::memcpy(&block[block_size - sizeof(checksum)], &checksum, sizeof(checksum));
  return block;
}

void ShardOracle::record_append(LogPosition position, Changes changes) {
  EXPECT_TRUE(appended_.emplace(position.get_record_position(), std::move(changes)).second)
      << "position " << format_position(position) << " was assigned twice";
}

void ShardOracle::truncate_history(Lsn lsn) {
  committed_.resize(lsn);
  for (auto& [block, versions] : versions_) {
    versions.erase(versions.upper_bound(lsn), versions.end());
  }
}

void ShardOracle::record_commit(const ShardState& state, Lsn lsn) {
  Lsn common_lsn = std::min(lsn, get_committed_lsn());
  if (common_lsn != 0 && get_position_at(state, common_lsn) != committed_[common_lsn - 1]) {
    EXPECT_TRUE(std::exchange(is_loss_allowed_, false))
        << "committed record " << format_position(committed_[common_lsn - 1]) << " was replaced by "
        << format_position(get_position_at(state, common_lsn));
    while (common_lsn != 0 && get_position_at(state, common_lsn) != committed_[common_lsn - 1]) {
      --common_lsn;
    }
    truncate_history(common_lsn);
  }
  while (get_committed_lsn() < lsn) {
    const LogPosition position = get_position_at(state, get_committed_lsn() + 1);
    committed_.push_back(position);
    for (const auto& [block, value] : appended_[position.get_record_position()]) {
      versions_[block][position.lsn] = value;
    }
  }
}

uint64_t ShardOracle::get_value(BlockIndex block, Lsn lsn) const {
  const auto versions = versions_.find(block);
  if (versions == versions_.end()) {
    return 0;
  }
  const auto next = versions->second.upper_bound(lsn);
  return next == versions->second.begin() ? 0 : std::prev(next)->second;
}

void ShardOracle::check_read(const BlockSet& blocks, const BlockData& contents, Lsn first_lsn,
                             Lsn last_lsn) const {
  ASSERT_EQ(contents.data.size(), size_t{contents.mapped.count_blocks()} * block_size);
  ByteView data = contents.data;
  blocks.mask.for_each_block([&](uint32_t offset) {
    const BlockIndex block = blocks.extent * blocks_per_extent + offset;
    uint64_t value = 0;
    if (contents.mapped.test(offset)) {
      std::memcpy(&value, data.data(), sizeof(value));
      EXPECT_EQ(std::memcmp(data.data(), make_block(value).data(), block_size), 0) << block;
      data = data.subspan(block_size);
    }
    Lsn lsn = first_lsn;
    while (lsn <= last_lsn && get_value(block, lsn) != value) {
      ++lsn;
    }
    EXPECT_LE(lsn, last_lsn) << "block " << block << " has value " << value << " at LSN "
                             << first_lsn << "; expected " << get_value(block, first_lsn);
  });
}

OracleService::OracleService(const NodeContext& context, ShardOracle& oracle, PrimaryLog& log)
    : context_(context),
      oracle_(oracle),
      log_(log),
      timer_(context.loop.create_timer([this] { run_operation(); })) {
  if (context_.cluster.min_copies == 1 || log_.has_min_copies()) {
    EXPECT_EQ(log_.get_state().position, log_.get_committed_position()) << "I14";
  }
  oracle_.service = this;
  on_commit();
  if (initial_quota_ < oracle_.options.desired_quota) {
    request_quota(oracle_.options.desired_quota);
  }
  timer_->start(oracle_.options.interval);
}

OracleService::~OracleService() {
  if (oracle_.service == this) {
    oracle_.service = nullptr;
  }
}

void OracleService::request_quota(uint64_t block_count) {
  quota_refusal_.reset();
  log_.request_quota(block_count);
}

void OracleService::on_commit() {
  oracle_.record_commit(log_.get_state(), log_.get_committed_position().lsn);
}

void OracleService::run_operation() {
  const WorkloadOptions& options = oracle_.options;
  timer_->start(options.interval);
  const Lsn uncommitted_count = log_.get_state().position.lsn - log_.get_committed_position().lsn;
  if (!options.is_writing || is_paused_ || uncommitted_count >= options.max_uncommitted_count) {
    return;
  }
  const ExtentIndex extent = draw_below(options.extent_count);
  const uint32_t first = draw_below(options.blocks_per_extent);
  const uint32_t end = std::min(first + 1 + draw_below(3), options.blocks_per_extent);
  const uint32_t choice = draw_below(20);
  // Without min_copies a service must not read what it has written; see PrimaryLog.
  if (choice == 0 && pending_read_count_ < 4 &&
      (log_.has_min_copies() || is_extent_committed(extent))) {
    read_extent(extent);
  } else if (choice <= 3) {
    zero_blocks({extent, BlockMask::make_range(first, end)});
  } else {
    std::vector<BlockIndex> blocks;
    for (uint32_t offset = first; offset < end; ++offset) {
      blocks.push_back(extent * blocks_per_extent + offset);
    }
    write_blocks(blocks);
  }
}

void OracleService::write_blocks(const std::vector<BlockIndex>& blocks) {
  ShardOracle::Changes changes;
  Bytes data;
  for (const BlockIndex block : blocks) {
    changes[block] = oracle_.take_value();
    const Bytes contents = ShardOracle::make_block(changes[block]);
    data.insert(data.end(), contents.begin(), contents.end());
  }
  append_record(WriteBlocks{blocks}, std::move(data), std::move(changes));
}

void OracleService::zero_blocks(const BlockSet& blocks) {
  ShardOracle::Changes changes;
  blocks.mask.for_each_block(
      [&](uint32_t offset) { changes[blocks.extent * blocks_per_extent + offset] = 0; });
  append_record(ZeroBlocks{blocks}, {}, std::move(changes));
}

void OracleService::reserve_blocks(const BlockSet& blocks) {
  append_record(ReserveBlocks{blocks}, {}, {});
}

void OracleService::append_record(RecordBody body, Bytes data, ShardOracle::Changes changes) {
  const RequestId id{HostId{draw_below(3)}, HostEpoch{1}, draw_below(4), oracle_.take_value()};
  std::vector<AppliedRequest> requests(oracle_.options.has_host_requests ? 1 : 0,
                                       {id, id.sequence});
  log_.append(std::move(requests), std::move(body), std::move(data));
  for (const auto& [block, value] : changes) {
    last_change_lsns_[block / blocks_per_extent] = log_.get_state().position.lsn;
  }
  oracle_.record_append(log_.get_state().position, std::move(changes));
}

bool OracleService::is_extent_committed(ExtentIndex extent) const {
  const auto change = last_change_lsns_.find(extent);
  const Lsn lsn = change == last_change_lsns_.end() ? initial_lsn_ : change->second;
  return lsn <= log_.get_committed_position().lsn;
}

void OracleService::read_extent(ExtentIndex extent) {
  const BlockSet blocks{extent, BlockMask::make_range(0, oracle_.options.blocks_per_extent)};
  ++pending_read_count_;
  log_.read(
      blocks, [this, blocks, had_min_copies = log_.has_min_copies(),
               first_lsn = log_.get_committed_position().lsn](const Result<BlockData>& contents) {
        --pending_read_count_;
        if (contents) {
          if (had_min_copies || is_extent_committed(blocks.extent)) {
            oracle_.check_read(blocks, *contents, first_lsn, log_.get_committed_position().lsn);
          }
        } else {
          const ErrorCode code = contents.error().code;
          EXPECT_TRUE(code == ErrorCode::corruption || code == ErrorCode::unavailable);
          ++oracle_.failed_read_count;
        }
      });
}

}  // namespace fencevol
