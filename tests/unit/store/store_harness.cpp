#include "unit/store/store_harness.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace fencevol {
namespace {

constexpr uint64_t data_tag = 0x5453455441544144;
using BlockPrefix = std::pair<uint64_t, Version>;

}  // namespace

Bytes make_block_data(std::span<const Version> versions) {
  Bytes data;
  data.reserve(versions.size() * block_size);
  for (const Version version : versions) {
    data.insert(data.end(), block_size, static_cast<uint8_t>(mix_bits(version)));
    uint8_t* block = &data[data.size() - block_size];
    // Every sector differs between any two versions, so that each torn write is visible.
    for (size_t offset = 0; offset < block_size; offset += simulated_sector_size) {
      encode_into(block + offset, BlockPrefix{data_tag, version});
    }
  }
  return data;
}

std::optional<Version> peek_version(ByteView block) {
  const BlockPrefix prefix = *decode<BlockPrefix>(block.first(sizeof(BlockPrefix)));
  return prefix.first == data_tag ? std::optional(prefix.second) : std::nullopt;
}

ExtentContents parse_read_result(ExtentIndex extent, const StoreReadResult& result) {
  ExtentContents contents{.corrupt = result.corrupt};
  EXPECT_FALSE(result.blocks.mapped.intersects(result.corrupt));
  EXPECT_EQ(result.blocks.data.size(), size_t{result.blocks.mapped.count_blocks()} * block_size);
  ByteView remaining = result.blocks.data;
  result.blocks.mapped.for_each_block([&](uint32_t offset) {
    const Version version = peek_version(remaining).value_or(0);
    EXPECT_EQ(std::memcmp(remaining.data(), make_block_data({&version, 1}).data(), block_size), 0)
        << "extent=" << extent << " offset=" << offset;
    contents.versions[extent * blocks_per_extent + offset] = version;
    remaining = remaining.subspan(block_size);
  });
  return contents;
}

StoreHarness::StoreHarness(uint64_t seed, uint64_t store_size, std::vector<uint32_t> shard_groups)
    : simulator(seed), machine_(simulator.get_machine("target-0")) {
  ClusterConfig& config = simulator.get_cluster_config();
  config = make_cluster_config(1, 1, 0);
  config.targets.front().settings.target.store_size = store_size;
  config.targets.front().settings.target.cache_size = 0;
  parameters = {config.cluster_id, TargetId{0}, std::move(shard_groups)};
}

Status StoreHarness::format(FormatMode mode) {
  restart_process();
  return simulator.run_task(format_store(process->get_context(), parameters, mode));
}

void StoreHarness::begin_open() {
  restart_process();
  std::vector<EventLoop*> loops(parameters.get_group_count());
  std::ranges::generate(loops, [this] { return &process->create_loop("group"); });
  target_ = &process->create_object<Target>();
  const auto query_positions = [this](Callback<KnownPositions> done) {
    ++position_query_count;
    KnownPositions known{durable_positions};
    for (uint32_t shard = 0; are_positions_exact && shard < parameters.shard_groups.size();
         ++shard) {
      known.exact_shards.insert(ShardId{shard});
    }
    done(std::move(known));
  };
  target_->tasks.spawn(open_store(process->get_context(), parameters.target, loops,
                                  {query_positions, accepts_data_loss}),
                       [target = target_](Result<std::unique_ptr<Store>> store) {
                         target->status = store.map(
                             [&](std::unique_ptr<Store>& value) { target->store.swap(value); });
                       });
}

Status StoreHarness::open() {
  begin_open();
  if (!simulator.run_until([this] { return is_open_finished(); })) {
    return make_error(ErrorCode::timeout, "open_store() does not finish");
  }
  return *target_->status;
}

void StoreHarness::kill_process() {
  if (process != nullptr && process->is_alive()) {
    process->kill_process();
  }
}

void StoreHarness::cut_power(PowerLossMode mode) {
  machine_.cut_power(mode);
}

void StoreHarness::restart_process() {
  kill_process();
  process = &simulator.start_process("target-0");
}

FileImage& StoreHarness::get_file() {
  return get_disk().get_file(simulator.get_cluster_config().targets.front().store_path);
}

uint64_t StoreHarness::find_version_offset(Version version) {
  Bytes block(block_size);
  for (const uint64_t offset : get_file().list_nonzero_pages()) {
    get_file().read_bytes(offset, block);
    if (peek_version(block) == version) {
      return offset;
    }
  }
  throw std::runtime_error(fmt::format("the store does not hold version {}", version));
}

void StoreHarness::erase_data_parity(Version version) {
  get_file().write_pages(find_version_offset(version) + 2 * block_size, Bytes(block_size, 0x5a),
                         WriteMode::durable);
}

Lsn StoreHarness::append_record(uint32_t shard, RecordBody body,
                                std::span<const Version> versions) {
  const LogPosition last = get_shard(shard).get_appended_state().position;
  get_shard(shard).append(
      {{std::max(last.epoch, ShardEpoch{1}), last.lsn + 1}, {}, std::move(body)},
      make_block_data(versions));
  return last.lsn + 1;
}

bool StoreHarness::wait_until_durable(uint32_t shard) {
  const auto is_durable = std::make_shared<bool>(false);
  get_shard(shard).wait_until_durable([is_durable] { *is_durable = true; });
  return simulator.run_until([&] { return *is_durable; });
}

void StoreHarness::commit_record(uint32_t shard, RecordBody body,
                                 std::span<const Version> versions) {
  const Lsn lsn = append_record(shard, std::move(body), versions);
  if (!wait_until_durable(shard)) {
    throw std::runtime_error(fmt::format("LSN {} of shard {} is not durable", lsn, shard));
  }
  get_shard(shard).commit(lsn);
}

ExtentContents StoreHarness::read_extent(uint32_t shard, ExtentIndex extent) {
  std::optional<ExtentContents> contents;
  get_shard(shard).read({extent, BlockMask::make_full()}, [&](const StoreReadResult& result) {
    contents = parse_read_result(extent, result);
  });
  if (!simulator.run_until([&] { return contents.has_value(); })) {
    throw std::runtime_error(fmt::format("the read of extent {} does not finish", extent));
  }
  return *contents;
}

std::vector<ExtentIndex> list_changed_extents(const ShardStore& store, Lsn lsn) {
  std::vector<ExtentIndex> extents;
  for (std::optional<ExtentIndex> start = 0; start;) {
    const ChangedExtents part = store.scan_changed_extents(lsn, *start);
    extents.insert(extents.end(), part.extents.begin(), part.extents.end());
    start = part.next;
  }
  return extents;
}

}  // namespace fencevol
