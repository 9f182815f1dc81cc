// Measures the index memory and the restart time of a store that is larger than the disk. The store
// is a sparse file with a real checkpoint stream and log, but without the data that the checkpoint
// refers to. See journal/figures/scale.md.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <random>

#include "base/check.h"
#include "base/codec.h"
#include "base/posix.h"
#include "runtime/system_runtime.h"
#include "target/store/checkpoint/checkpoint_writer.h"
#include "target/store/store.h"

namespace fencevol {
namespace {

const uint32_t group_count = ClusterConfig().shard_group_count;
constexpr uint64_t writes_per_checkpoint = 131072;  // As in a store of 16 GiB or more.
// Only a complete sweep stores the whole index, and it is slow during these first overwrites.
constexpr uint64_t short_stream_write_count = 20 * writes_per_checkpoint;
// With their headers, these are slightly less than the 512 MiB of log that start a checkpoint.
constexpr uint32_t log_record_count = 1900;
constexpr uint32_t blocks_per_record = 64;

struct Options {
  std::string path;
  uint64_t fill_size = 0;  // Zero opens an existing store.
  double overwrite_fraction = 0.15;
};

// Gives the one shard of a group a dense index, and records overwrites of uniformly chosen blocks.
class GroupFiller {
 public:
  GroupFiller(const NodeContext& node, SharedStoreState& shared, uint32_t group,
              std::pair<Location, Location> data_range)
      : context_(node.loop, shared, group, 0),
        writer_(context_, contents_, [] { return WritePositions{}; }),
        locations_(data_range.first, data_range.second - 1) {
    context_.file = StoreFile::open(node).value();
    contents_.emplace_back(ShardId{group}, context_.segments, nullptr);
  }

  Task<Status> fill_group(uint64_t extent_count, uint64_t write_count) {
    for (ExtentIndex extent = 0; extent < extent_count; ++extent) {
      add_full_extent(extent);
    }
    writer_.resume_stream({});
    co_await writer_.start();
    while (write_count >= writes_per_checkpoint) {
      for (uint64_t index = 0; index < writes_per_checkpoint; ++index) {
        overwrite_block(random_() % (extent_count * blocks_per_extent));
      }
      write_count -= writes_per_checkpoint;
      const uint64_t checkpoint_count = context_.statistics.checkpoint_count;
      writer_.request_checkpoint();
      while (context_.statistics.checkpoint_count == checkpoint_count) {
        co_await sleep_for(context_.loop, 1ms);
      }
    }
    co_return Status{};
  }

 private:
  StoredBlock draw_block() { return {locations_(random_), static_cast<uint32_t>(random_())}; }

  void add_full_extent(ExtentIndex extent) {
    std::array<StoredBlock, blocks_per_extent> blocks;
    std::ranges::generate(blocks, [this] { return draw_block(); });
    ExtentEntry entry;
    entry.restore(0, lsn_, BlockMask::make_full(), {}, blocks);
    EncodedMasks masks;
    ShardContents& shard = contents_.front();
    shard.apply_operation({shard.get_shard(), make_extent_snapshot(extent, entry, masks)});
  }

  void overwrite_block(BlockIndex block) {
    ShardContents& shard = contents_.front();
    const CheckpointOperation operation{shard.get_shard(), MapBlock{block, draw_block(), ++lsn_}};
    shard.apply_operation(operation);
    writer_.record_operation(operation);
  }

  GroupContext context_;
  GroupContents contents_;
  CheckpointWriter writer_;
  std::mt19937_64 random_{std::random_device()()};
  std::uniform_int_distribution<Location> locations_;
  Lsn lsn_ = 1;
};

// Recovery reads the first two blocks of every segment, which costs nothing if they are a hole.
void write_segment_starts(const std::string& path, const StoreLayout& layout) {
  constexpr off_t size = off_t{2} * block_size;
  const AlignedBuffer data(size);
  std::ranges::fill(data.get_bytes(), 'x');
  const FileDescriptor file = open_descriptor(path, O_RDWR | O_DIRECT).value();
  for (SegmentIndex segment = layout.get_first_segment(); segment < layout.segment_count;
       ++segment) {
    const off_t offset = off_t{layout.get_start(segment)} * block_size;
    // Without the allocation, ext4 can reserve megabytes for each write.
    FENCEVOL_CHECK(::fallocate(file.get(), 0, offset, size) == 0 &&
                       ::pwrite(file.get(), data.get_bytes().data(), size, offset) == size,
                   "path={} offset={} errno={}", path, offset, errno);
  }
}

// Runs the task that `make_task` returns for each group on that group's loop, and ends the process
// like a crash: that is faster than freeing the index, and the store writes no zeros to the file.
Task<> run_on_groups_and_exit(EventLoop& main_loop, std::vector<EventLoop*> loops,
                              Function<Task<Status>(uint32_t group) const> make_task) {
  std::vector<TaskScope> tasks(group_count);
  std::atomic<uint32_t> running_count = group_count;
  for (uint32_t group = 0; group < group_count; ++group) {
    loops[group]->post([&, group] {
      tasks[group].spawn(make_task(group), [&](const Status&) { --running_count; });
    });
  }
  while (running_count > 0) {
    co_await sleep_for(main_loop, 10ms);
  }
  std::_Exit(0);
}

Task<Status> fill_store(NodeContext context, std::vector<EventLoop*> loops, Options options) {
  std::ofstream(options.path, std::ios::app).close();
  if (std::filesystem::file_size(options.path) != 0) {
    co_return make_error(ErrorCode::already_exists, "{} is not empty", options.path);
  }
  std::filesystem::resize_file(options.path, options.fill_size / 4 * 5);
  StoreParameters parameters{.shard_groups = std::vector<uint32_t>(group_count)};
  std::iota(parameters.shard_groups.begin(), parameters.shard_groups.end(), 0);
  if (Status status = co_await format_store(context, parameters, FormatMode::preserve_data);
      !status) {
    co_return status;
  }
  const auto file = StoreFile::open(context).value();
  SharedStoreState shared((co_await read_superblock(*file)).value());
  const StoreLayout& layout = shared.superblock.layout;
  write_segment_starts(options.path, layout);
  // The last 80% of the segments stand for the data.
  const SegmentIndex group_size = layout.segment_count * 4 / 5 / group_count;
  const SegmentIndex first_data_segment = layout.segment_count - group_count * group_size;
  for (SegmentIndex segment = first_data_segment; segment < layout.segment_count; ++segment) {
    FENCEVOL_CHECK(shared.pool.claim_segment(segment, SegmentUse::log));
  }
  shared.pool.finish_claims(
      std::vector<bool>(layout.segment_count), [] {}, [] {});

  const uint64_t extent_count = options.fill_size / extent_size / group_count;
  const auto write_count =
      short_stream_write_count +
      static_cast<uint64_t>(options.overwrite_fraction *
                            static_cast<double>(extent_count * blocks_per_extent));
  std::vector<std::optional<GroupFiller>> fillers(group_count);
  const auto fill_group = [&](uint32_t group) {
    const SegmentIndex first = first_data_segment + group * group_size;
    fillers[group].emplace(
        context.with_loop(*loops[group]), shared, group,
        std::pair(layout.get_start(first), layout.get_start(first + group_size)));
    return fillers[group]->fill_group(extent_count, write_count);
  };
  co_await run_on_groups_and_exit(context.loop, loops, fill_group);
  co_return Status{};
}

// Overwrites uniformly chosen blocks, so that the next recovery replays the longest possible log.
Task<Status> fill_log(ShardStore& shard) {
  std::mt19937_64 random{std::random_device()()};
  FENCEVOL_CHECK(shard.get_live_block_count() > 0, "the store's --fill did not finish");
  const Bytes data(size_t{blocks_per_record} * block_size, 'x');
  const uint64_t stride = shard.get_live_block_count() / blocks_per_record;
  for (uint32_t record = 0; record < log_record_count; ++record) {
    WriteBlocks write;
    for (uint32_t index = 0; index < blocks_per_record; ++index) {
      write.blocks.push_back(index * stride + random() % stride);
    }
    const Lsn lsn = shard.get_appended_state().position.lsn + 1;
    shard.append({.position = {.lsn = lsn}, .body = std::move(write)}, data);
    co_await await_callback([&](auto done) { shard.wait_until_durable(std::move(done)); });
    shard.commit(lsn);
  }
  co_return Status{};
}

Task<Status> time_restart(NodeContext context, std::vector<EventLoop*> loops) {
  const TimePoint start_time = context.loop.get_time();
  const auto store = co_await open_store(context, TargetId{}, loops);
  if (!store) {
    co_return forward_error(store);
  }
  const std::chrono::duration<double> seconds = context.loop.get_time() - start_time;
  uint64_t block_count = 0;
  for (uint32_t group = 0; group < group_count; ++group) {
    block_count += (*store)->get_shard(ShardId{group}).get_live_block_count();
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      "{} GiB live: open {:.2f} s (CPU: user {} s, system {} s); read {} MiB; peak memory {} MiB\n",
      block_count * block_size / gibibyte, seconds.count(), usage.ru_utime.tv_sec,
      usage.ru_stime.tv_sec, usage.ru_inblock / 2048, usage.ru_maxrss / 1024);
  std::fflush(stdout);
  const auto fill_group_log = [&](uint32_t group) {
    return fill_log((*store)->get_shard(ShardId{group}));
  };
  co_await run_on_groups_and_exit(context.loop, loops, fill_group_log);
  co_return Status{};
}

int run_benchmark(int argument_count, char** argument_values) {
  Options options;
  CLI::App app("Builds the index of a large store in a sparse file, or times the store's recovery");
  app.add_option("path", options.path, "The store")->required();
  app.add_option("--fill", options.fill_size, "Create the store, with this much live data")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(64 * gibibyte, 12 * tebibyte));
  app.add_option("--overwrites", options.overwrite_fraction,
                 "Overwrites for each block; a sweep of the index takes about 0.08")
      ->check(CLI::Range(0.1, 10.0));
  CLI11_PARSE(app, argument_count, argument_values);

  const auto runtime = create_system_runtime({.keeps_files_sparse = true}).value();
  EventLog events(runtime->get_main_loop());
  const ClusterConfig cluster;
  const NodeConfig node{.store_path = options.path, .settings = {.target = {.cache_size = 0}}};
  const NodeContext context{*runtime, runtime->get_main_loop(), cluster, node, events};
  std::vector<EventLoop*> loops;
  loops.reserve(group_count);
  for (uint32_t group = 0; group < group_count; ++group) {
    loops.push_back(&runtime->create_loop(fmt::format("group-{}", group)));
  }
  const Status status = runtime->run_task(
      options.fill_size == 0 ? time_restart(context, loops) : fill_store(context, loops, options));
  fmt::print(stderr, "{}\n", status.error().message);
  return 1;
}

}  // namespace
}  // namespace fencevol

int main(int argument_count, char** argument_values) {
  try {
    return fencevol::run_benchmark(argument_count, argument_values);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
