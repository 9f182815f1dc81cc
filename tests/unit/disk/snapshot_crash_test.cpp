// A VM writes and trims two disks, while snapshots are created, deleted, cloned, imported and
// rolled back to, and the hosts that do so crash at random instants. Each name is compared with a
// full copy. FENCEVOL_SEED_COUNT sets the seed count.
#include "simulation/simulator/environment.h"
#include "unit/disk/snapshot_cluster.h"

namespace fencevol {
namespace {

constexpr size_t vm_host = 0;
constexpr uint64_t extent_count = 4;
constexpr uint64_t cells_per_extent = 3;
constexpr uint64_t cell_count = extent_count * cells_per_extent;
constexpr size_t max_snapshot_count = 8;

// A cell is one block. The extents lie on both sides of the boundary of a map block.
uint64_t get_cell_offset(uint64_t cell) {
  return map_block_span - 2 * uint64_t{extent_size} + cell / cells_per_extent * extent_size +
         cell % cells_per_extent * block_size;
}

using Image = std::vector<int>;
using VmState = std::array<Image, 2>;

class SnapshotScenario {
 public:
  explicit SnapshotScenario(uint64_t seed)
      : cluster_({.seed = seed,
                  .data_shard_count = 2,
                  .settings = {.cache_size = 4 * mebibyte, .dirty_limit = 2 * mebibyte}}),
        random_(cluster_.simulator.get_random()) {
    for (uint64_t cell = 0; cell < cell_count; ++cell) {
      offsets_.push_back(get_cell_offset(cell));
    }
  }

  void run_scenario() {
    ASSERT_TRUE(cluster_.create_disks(0, {"0", "1"}, 2 * map_block_span));
    start_vm();
    for (int step = 0; step < 30 && !testing::Test::HasFailure(); ++step) {
      cluster_.simulator.run_for(random_.draw_duration(0ms, 5ms));
      const uint64_t choice = random_.draw_index(12);
      if (snapshots_.empty() || (choice < 4 && snapshots_.size() < max_snapshot_count)) {
        create_snapshots(std::to_string(step));
      } else if (choice < 7) {
        delete_snapshot();
      } else if (choice < 8) {
        clone_snapshot(fmt::format("clone-{}", step));
      } else if (choice < 9 && !clones_.empty()) {
        delete_clone();
      } else if (choice >= 10 && snapshots_.size() < max_snapshot_count) {
        import_difference(roll_back_disk(), std::to_string(step));
        start_vm();
      } else {
        roll_back_disk();
        start_vm();
      }
      for (const auto* images : {&snapshots_, &clones_}) {
        for (const auto& [name, image] : *images) {
          EXPECT_EQ(read_image(name), image) << name << " after step " << step;
        }
      }
    }
    stop_vm();
    cluster_.expect_deletion_of_all_frees_everything();
  }

 private:
  Image read_image(const std::string& name) {
    return cluster_.read_values(random_.draw_index(3), name, offsets_);
  }

  void start_vm() {
    is_vm_stopping_ = false;
    is_vm_stopped_ = false;
    handles_ = {&cluster_.open_disk(vm_host, "0"), &cluster_.open_disk(vm_host, "1")};
    cluster_.hosts[vm_host]->tasks.spawn(run_vm());
  }

  void stop_vm() {
    is_vm_stopping_ = true;
    ASSERT_TRUE(cluster_.simulator.run_until([this] { return is_vm_stopped_; }));
    for (DiskHandle* handle : handles_) {
      cluster_.destroy_handle(vm_host, *handle);
    }
    flushed_index_ = states_.size() - 1;
  }

  Task<> run_vm() {
    while (!is_vm_stopping_) {
      co_await sleep_for(cluster_.get_loop(vm_host), random_.draw_duration(0us, 500us));
      EXPECT_TRUE(co_await run_vm_request(random_.draw_index(2), random_.draw_index(cell_count)));
      completed_index_ = states_.size() - 1;
    }
    is_vm_stopped_ = true;
  }

  Task<Status> run_vm_request(size_t disk, uint64_t cell) {
    DiskHandle& handle = *handles_[disk];
    const uint64_t choice = random_.draw_index(20);
    if (choice < 8) {
      Bytes data(block_size);
      const Status status = co_await await_callback<Status>(
          [&](auto done) { handle.read(offsets_[cell], data, done); });
      EXPECT_EQ(data[0], states_.back()[disk][cell]) << "disk " << disk << ", cell " << cell;
      co_return status;
    }
    if (choice < 9) {
      for (DiskHandle* flushed : handles_) {
        EXPECT_TRUE(co_await await_callback<Status>([&](auto done) { flushed->flush(done); }));
      }
      flushed_index_ = states_.size() - 1;
      co_return {};
    }
    Image& image = states_.emplace_back(VmState(states_.back()))[disk];
    if (choice < 17) {
      image[cell] = static_cast<int>(states_.size() % 255 + 1);
      co_return co_await write_block(handle, offsets_[cell], image[cell]);
    }
    const bool is_whole_extent = choice == 19;
    cell -= is_whole_extent ? cell % cells_per_extent : 0;
    std::fill_n(&image[cell], is_whole_extent ? cells_per_extent : 1, 0);
    co_return co_await await_callback<Status>([&](auto done) {
      handle.zero(offsets_[cell], is_whole_extent ? extent_size : block_size, true, done);
    });
  }

  // Each cell has a value that it has had since the last flush.
  void recover_vm() {
    const VmState recovered{read_image("0"), read_image("1")};
    for (size_t index = 0; index < 2 * cell_count; ++index) {
      const auto get_cell = [index](const VmState& state) { return state[index % 2][index / 2]; };
      EXPECT_NE(std::ranges::count(std::span(states_).subspan(flushed_index_), get_cell(recovered),
                                   get_cell),
                0)
          << "disk " << index % 2 << ", cell " << index / 2;
    }
    set_state(recovered);
    start_vm();
  }

  void set_state(const VmState& state) {
    states_.push_back(state);
    completed_index_ = flushed_index_ = states_.size() - 1;
  }

  // Returns false if `host` has crashed first. A check runs at the same time.
  template <class Value, class Request>
  bool run_or_crash(size_t host, void (DiskManager::*start)(Request, Callback<Value>, Cancellation),
                    Request request) {
    cluster_.get_manager(random_.draw_index(3))
        .check_metadata([](const Result<DiskCheckReport>& report) {
          EXPECT_TRUE(report ? report->problems.empty() : report.error().code == ErrorCode::busy)
              << (report ? report->problems[0] : report.error().message);
        });
    bool is_finished = false;
    (cluster_.get_manager(host).*start)(request,
                                        [&](const Value& result) {
                                          EXPECT_TRUE(result) << result.error().message;
                                          is_finished = true;
                                        },
                                        {});
    const bool crashes = random_.draw_chance(0.4);
    const Duration timeout =
        crashes ? random_.draw_duration(0ms, random_.draw_one_of<Duration>({20ms, 100ms})) : 100s;
    EXPECT_TRUE(cluster_.simulator.run_until([&] { return is_finished; }, timeout) || crashes);
    if (crashes) {
      cluster_.crash_host(host);
      if (random_.draw_chance(0.3)) {
        cluster_.restart_primary(static_cast<ShardId>(random_.draw_index(3)), false);
      }
      cluster_.fence_host(host);
      cluster_.start_host(host);
      if (host == vm_host && !is_vm_stopped_) {
        recover_vm();
      }
    }
    return is_finished;
  }

  bool has_export(const std::string& name) {
    return cluster_
        .run_operation<Result<DiskInfo>>(
            [&](auto done) { cluster_.get_manager(1).find_disk(name, done); })
        .has_value();
  }

  void create_snapshots(const std::string& suffix) {
    const std::vector<std::string> names{"0@" + suffix, "1@" + suffix};
    const size_t first_index = completed_index_;
    const bool is_finished = run_or_crash(vm_host, &DiskManager::create_snapshots, {names});
    std::vector<VmState> candidates(states_.begin() + static_cast<ptrdiff_t>(first_index),
                                    states_.end());
    for (size_t disk = 0; disk < names.size(); ++disk) {
      if (has_export(names[disk])) {
        const Image& image = snapshots_[names[disk]] = read_image(names[disk]);
        std::erase_if(candidates, [&](const VmState& state) { return state[disk] != image; });
      } else {
        EXPECT_FALSE(is_finished) << names[disk];
      }
    }
    EXPECT_FALSE(candidates.empty()) << "the snapshots '" << suffix << "' are of no single instant";
  }

  std::string draw_name(const std::map<std::string, Image>& images) {
    return std::next(images.begin(), static_cast<ptrdiff_t>(random_.draw_index(images.size())))
        ->first;
  }

  void delete_snapshot() {
    const std::string name = draw_name(snapshots_);
    const bool is_finished =
        run_or_crash(random_.draw_index(3), &DiskManager::delete_snapshots, {{name}});
    if (!has_export(name)) {
      snapshots_.erase(name);
    }
    EXPECT_FALSE(is_finished && snapshots_.contains(name));
  }

  void clone_snapshot(const std::string& name) {
    const std::string source = draw_name(snapshots_);
    const bool is_finished = run_or_crash(random_.draw_index(3), &DiskManager::clone_snapshot,
                                          {source, {name}, DiskPolicy::shared});
    if (is_finished || has_export(name)) {
      const uint64_t cell = random_.draw_index(cell_count);
      cluster_.write_values(1, name, {offsets_[cell]}, 1);
      (clones_[name] = snapshots_[source])[cell] = 1;
    }
  }

  void delete_clone() {
    const std::string name = draw_name(clones_);
    if (run_or_crash(random_.draw_index(3), &DiskManager::delete_disks, {name}) ||
        !has_export(name)) {
      clones_.erase(name);
    }
  }

  // Stops the VM. Returns the snapshot's name, or an empty one if a crash has interrupted it.
  std::string roll_back_disk() {
    stop_vm();
    const std::string name = draw_name(snapshots_);
    const bool is_finished =
        run_or_crash(random_.draw_index(3), &DiskManager::roll_back_disks, {{name}});
    VmState state = states_.back();
    Image& image = state[name[0] - '0'];
    const Image previous = std::exchange(image, read_image(name.substr(0, 1)));
    EXPECT_TRUE(image == snapshots_[name] || (!is_finished && image == previous)) << name;
    set_state(state);
    return is_finished ? name : "";
  }

  void import_difference(const std::string& base, const std::string& suffix) {
    if (base.empty()) {
      return;
    }
    const std::string disk = base.substr(0, 1);
    ImportDifferenceRequest request{.snapshot = disk + "@" + suffix,
                                    .size = 2 * map_block_span,
                                    .base_name = base.substr(2),
                                    .temporary_name = "temporary-" + suffix};
    for (const SnapshotInfo& info : cluster_.list_snapshots(1)) {
      request.base_content_id += info.disk + "@" + info.name == base ? info.content_id : 0;
    }
    if (!run_or_crash(random_.draw_index(3), &DiskManager::import_difference, request)) {
      return;
    }
    Image expected = snapshots_[base];
    const uint64_t cell = random_.draw_index(cell_count);
    cluster_.write_values(1, request.temporary_name, {offsets_[cell]}, expected[cell] = 255);
    request.is_commit = true;
    const bool is_finished =
        run_or_crash(random_.draw_index(3), &DiskManager::import_difference, request);
    if (is_finished || has_export(request.snapshot)) {
      snapshots_[request.snapshot] = expected;
    }
    VmState state = states_.back();
    const Image& image = state[base[0] - '0'] = read_image(disk);
    EXPECT_TRUE(image == expected
                    ? snapshots_.contains(request.snapshot) || image == snapshots_[base]
                    : !is_finished && image == snapshots_[base])
        << request.snapshot;
    set_state(state);
  }

  SnapshotCluster cluster_;
  Random& random_;
  std::vector<uint64_t> offsets_;
  std::array<DiskHandle*, 2> handles_{};
  // After each modification that the VM has started.
  std::vector<VmState> states_{{Image(cell_count), Image(cell_count)}};
  size_t completed_index_ = 0;
  size_t flushed_index_ = 0;
  bool is_vm_stopping_ = false;
  bool is_vm_stopped_ = false;
  std::map<std::string, Image> snapshots_;
  std::map<std::string, Image> clones_;
};

TEST(SnapshotCrashTest, EachNameKeepsItsContentAndNoExtentLeaks) {
  const uint64_t seed_count = read_environment("FENCEVOL_SEED_COUNT", 20);
  for (uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SnapshotScenario(seed).run_scenario();
  }
}

enum class ModificationKind : uint8_t { write, zeroing, atomic };

class MergeCrash : public testing::TestWithParam<ModificationKind> {};

INSTANTIATE_TEST_SUITE_P(Kinds, MergeCrash,
                         testing::Values(ModificationKind::write, ModificationKind::zeroing,
                                         ModificationKind::atomic));

// The merge empties the head's extent before it replaces it, so after its crash the head lacks
// blocks that it had when a modification began.
TEST_P(MergeCrash, PartialModificationsKeepTheRestOfTheirBlocks) {
  const ModificationKind kind = GetParam();
  constexpr uint64_t offset = block_size - 8;
  bool has_emptied_head = false;
  // Each round starts the modification later, until it follows the merge's crash.
  for (uint64_t round = 0; !has_emptied_head; ++round) {
    SnapshotCluster cluster({.volume_size = gibibyte, .data_shard_count = 1});
    ASSERT_TRUE(cluster.create_disks(0, {"a"}, extent_size));
    cluster.write_values(0, "a", {0, block_size}, 1);
    ASSERT_TRUE(cluster.create_snapshots(0, {"a@old"}));
    DiskHandle& handle = cluster.open_disk(0, "a");
    ASSERT_TRUE(cluster.write_bytes(handle, 2 * uint64_t{block_size}, Bytes(block_size, 2)));
    cluster.flush_disk(handle);
    const Bytes data(kind == ModificationKind::atomic ? 8 : 16,
                     kind == ModificationKind::zeroing ? 0 : 3);
    Bytes expected(2 * size_t{block_size}, 1);
    std::ranges::copy(data, &expected[offset]);

    uint64_t max_block_count = 0;
    const auto is_head_emptied = [&] {
      max_block_count = std::max(max_block_count, cluster.count_data_blocks());
      return cluster.count_data_blocks() < max_block_count;
    };
    cluster.get_manager(1).delete_snapshots({{"a@old"}}, [](const Status&) {}, {});
    has_emptied_head = cluster.simulator.run_until(is_head_emptied, round * 200us);
    std::optional<Status> status;
    const auto done = [&](Status result) { status = std::move(result); };
    if (kind == ModificationKind::write) {
      handle.write(offset, data, done);
    } else if (kind == ModificationKind::zeroing) {
      handle.zero(offset, data.size(), true, done);
    } else {
      handle.execute_atomic(
          offset, CompareAndWrite{Bytes(data.size(), 1), data},
          [&](const Result<uint64_t>& result) { done(result.map([](uint64_t) {})); });
    }
    ASSERT_TRUE(cluster.simulator.run_until(is_head_emptied));
    cluster.fence_host(1);
    ASSERT_TRUE(cluster.simulator.run_until([&] { return status.has_value(); }) && *status);
    EXPECT_TRUE(cluster.read_bytes(handle, 0, expected.size()) == expected) << "round " << round;
  }
}

}  // namespace
}  // namespace fencevol
