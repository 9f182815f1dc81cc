// Read errors of the metadata shard that begin and end at random, under writes, fences and repairs.
#include "unit/disk/repair_fixture.h"

namespace fencevol {
namespace {

enum class ReadError : uint8_t { unavailable, corruption };

class RandomReadErrors : public RepairFixture {
 public:
  RandomReadErrors(uint64_t seed, ReadError kind)
      : RepairFixture(seed), random_(seed), kind_(kind) {}

  void run_scenario() {
    for (size_t host = 0; host < hosts.size(); ++host) {
      EXPECT_TRUE(create_disks(0, {std::to_string(host)}, extent_count * extent_size));
      slots_.push_back(get_disk_slot(list_disks(0).at(host).id));
      allowed_values_.emplace_back(extent_count, std::set<uint8_t>{0});
    }
    for (size_t host = 0; host < hosts.size(); ++host) {
      start_client(host);
    }
    for (int step = 0; step < step_count; ++step) {
      run_step();
      simulator.run_for(random_.draw_duration(0ms, 10ms));
    }
    get_failing_blocks().clear();
    restart_hosts();
    simulator.run_for(2s);
    if (kind_ == ReadError::unavailable) {
      verify_disks();
      EXPECT_EQ(list_damaged_blocks(), std::vector<BlockIndex>());
      EXPECT_EQ(check_metadata(0).problems, std::vector<std::string>());
      return;
    }
    const Result<RepairReport> report = run_repair(0, {list_damaged_blocks()});
    EXPECT_TRUE(report) << report.error().message;
    EXPECT_EQ(check_metadata(0).problems, std::vector<std::string>());
    verify_disks();
  }

 private:
  static constexpr uint64_t extent_count = 40;
  static constexpr int step_count = 60;

  std::set<BlockIndex>& get_failing_blocks() {
    return kind_ == ReadError::unavailable ? logs[0]->unavailable_blocks
                                           : logs[0]->unreadable_blocks;
  }

  void run_step() {
    const size_t host = random_.draw_index(hosts.size());
    const uint64_t choice = random_.draw_index(12);
    if (choice < 3) {
      const double probability = random_.draw_chance(0.2) ? 1 : 0.1;
      for (const auto& [block, data] : logs[0]->get_blocks()) {
        if (!is_mirror_block(block) && random_.draw_chance(probability)) {
          get_failing_blocks().insert({block, get_mirror_block(block)});
        }
      }
    } else if (choice < 6) {
      get_failing_blocks().clear();
    } else if (choice == 6) {
      restart_primary(metadata_shard, random_.draw_chance(0.5));
    } else if (choice == 7) {
      get_manager(host).repair_metadata({list_damaged_blocks()}, [](const auto&) {});
    } else if (choice == 8) {
      get_manager(host).create_disks({draw_temporary_name()}, mebibyte, DiskPolicy::shared,
                                     [](const Status&) {});
    } else if (choice == 9) {
      get_manager(host).delete_disks({draw_temporary_name()}, [](const Status&) {});
    } else {
      start_fence(host);
      simulator.run_for(random_.draw_duration(0ms, 5ms));
      if (!is_fence_reported(host)) {
        get_failing_blocks().clear();
      }
      finish_fence(host);
      start_host(host);
      start_client(host);
    }
  }

  std::string draw_temporary_name() { return fmt::format("temporary-{}", random_.draw_index(2)); }

  // A disk that has lost both its header and its catalog page returns under another name, or not at
  // all if it has no mapping.
  std::optional<std::string> find_disk_name(size_t host) {
    for (const DiskInfo& disk : list_disks(0)) {
      if (get_disk_slot(disk.id) == slots_[host] && disk.size >= extent_count * extent_size) {
        return disk.name;
      }
    }
    return std::nullopt;
  }

  void start_client(size_t host) { hosts[host]->tasks.spawn(run_client(host)); }

  // A value modulo the host count identifies its disk.
  Task<> run_client(size_t host) {
    DiskHandle* disk = nullptr;
    while (true) {
      co_await sleep_for(get_loop(host), 100us);
      if (disk == nullptr) {
        auto handle = co_await await_callback<Result<std::unique_ptr<DiskHandle>>>([&](auto done) {
          get_manager(host).open_disk(
              std::to_string(host), [] { return false; }, done);
        });
        disk = handle ? hosts[host]->handles.emplace_back(std::move(*handle)).get() : nullptr;
        continue;
      }
      const uint64_t extent = random_.draw_index(extent_count);
      const uint64_t offset = extent * extent_size;
      const uint8_t value =
          random_.draw_chance(0.4) ? 0 : (4 + random_.draw_index(70)) * hosts.size() + host;
      const uint64_t length = random_.draw_chance(0.5) ? extent_size : block_size;
      allowed_values_[host][extent].insert(value);
      Status status;
      if (value == 0) {
        status = co_await await_callback<Status>(
            [&](auto done) { disk->zero(offset, length, true, done); });
      } else {
        status = co_await write_block(*disk, offset, value);
      }
      if (status && co_await await_callback<Status>([&](auto done) { disk->flush(done); })) {
        allowed_values_[host][extent] = {value};
      }
    }
  }

  void verify_disks() {
    for (size_t host = 0; host < hosts.size(); ++host) {
      const std::optional<std::string> name = find_disk_name(host);
      ASSERT_TRUE(kind_ == ReadError::corruption || name == std::to_string(host));
      if (!name) {
        ASSERT_TRUE(std::ranges::all_of(allowed_values_[host],
                                        [](const auto& values) { return values.contains(0); }));
        continue;
      }
      DiskHandle& disk = open_disk(0, *name);
      for (uint64_t extent = 0; extent < extent_count; ++extent) {
        const std::optional<uint8_t> value = read_value(disk, extent * extent_size);
        ASSERT_TRUE(value ? allowed_values_[host][extent].contains(*value)
                          : kind_ == ReadError::corruption)
            << "disk " << host << ", extent " << extent << ", value "
            << testing::PrintToString(value);
      }
      close_disk(disk);
    }
  }

  Random random_;
  ReadError kind_;
  std::vector<uint32_t> slots_;  // Of each host's disk.
  // For each disk and extent, the values that a read may return.
  std::vector<std::vector<std::set<uint8_t>>> allowed_values_;
};

void run_seeds(ReadError kind) {
  constexpr uint64_t seed_count = 20;
  for (uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomReadErrors(seed, kind).run_scenario();
  }
}

TEST(RandomReadErrorTest, UnavailableBlocksLoseNothing) {
  run_seeds(ReadError::unavailable);
}

TEST(RandomReadErrorTest, BlocksThatAreLostForAWhileCauseNoWrongAnswer) {
  run_seeds(ReadError::corruption);
}

}  // namespace
}  // namespace fencevol
