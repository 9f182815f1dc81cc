// Clients create, write, trim, resize and delete disks on a small volume, while hosts crash at
// random instants, primaries restart and a check runs. FENCEVOL_SEED_COUNT sets the seed count.
#include <set>

#include "simulation/simulator/environment.h"
#include "unit/disk/disk_cluster.h"

namespace fencevol {
namespace {

constexpr uint64_t extents_per_client = 12;
constexpr uint64_t client_region_size = extents_per_client * extent_size;
constexpr size_t client_count = 6;
constexpr size_t shared_client_count = 3;

// The first 8 bytes of an extent. Every write has a unique value.
struct Cell {
  void add_pending_value(uint64_t value) {
    readable_values.insert(value);
    recoverable_values.insert(value);
  }

  std::set<uint64_t> readable_values{0};
  std::set<uint64_t> recoverable_values{0};  // What a read may return after a crash.
};

// Owns a disk, or a region of the shared disk. Its state outlives the hosts that it runs on.
class Client {
 public:
  Client(DiskCluster& cluster, size_t index, uint64_t& last_value)
      : cluster_(cluster),
        random_(cluster.simulator.get_random()),
        last_value_(last_value),
        is_shared_(index < shared_client_count),
        name_(is_shared_ ? "shared" : std::to_string(index)),
        base_(is_shared_ ? index * client_region_size : 0) {}

  void start_on_host(size_t new_host) {
    host = new_host;
    for (Cell& cell : cells_) {
      cell.readable_values = cell.recoverable_values;
    }
    cluster_.hosts[host]->tasks.spawn(run_sessions());
  }

  size_t host = 0;
  uint64_t flush_count = 0;
  bool is_stopping = false;
  bool is_stopped = false;

 private:
  Task<> run_sessions() {
    while (!is_stopping) {
      if (!is_shared_) {
        co_await maintain_disk();
      }
      co_await run_session();
    }
    is_stopped = true;
  }

  Task<> maintain_disk() {
    DiskManager& manager = cluster_.get_manager(host);
    if (random_.draw_chance(0.3)) {
      const uint64_t kept_count =
          random_.draw_index(extents_per_client / 2) * random_.draw_index(2);
      const std::span<Cell> dropped_cells = std::span(cells_).subspan(kept_count);
      for (Cell& cell : dropped_cells) {
        cell.add_pending_value(0);
      }
      const Status status = co_await await_callback<Status>([&](auto done) {
        kept_count == 0 ? manager.delete_disks({name_}, done)
                        : manager.resize_disk(name_, kept_count * extent_size, true, done);
      });
      EXPECT_TRUE(status || status.error().code == ErrorCode::not_found) << status.error().message;
      std::ranges::fill(dropped_cells, Cell{});
    }
    const Status status = co_await await_callback<Status>([&](auto done) {
      manager.create_disks({name_}, client_region_size, DiskPolicy::shared, done);
    });
    EXPECT_TRUE(status || status.error().code == ErrorCode::already_exists);
    EXPECT_TRUE(co_await await_callback<Status>(
        [&](auto done) { manager.resize_disk(name_, client_region_size, false, done); }));
  }

  Task<> run_session() {
    const auto handle =
        co_await await_callback<Result<std::unique_ptr<DiskHandle>>>([&](auto done) {
          cluster_.get_manager(host).open_disk(
              name_, [] { return false; }, done);
        });
    DiskHandle& disk = *handle.value();
    for (uint64_t step = random_.draw_index(30); step != 0; --step) {
      const uint64_t index = random_.draw_index(extents_per_client);
      const uint64_t choice = random_.draw_index(10);
      if (choice < 4) {
        co_await read_cell(disk, index);
      } else if (choice < 8) {
        co_await write_cell(disk, index);
      } else if (choice < 9) {
        co_await trim_cells(disk, index, random_.draw_between(1, extents_per_client - index));
      } else {
        EXPECT_TRUE(co_await await_callback<Status>([&](auto done) { disk.flush(done); }));
        record_flush();
      }
    }
    co_await await_callback([&](auto done) { disk.close(done); });
    record_flush();
  }

  Task<> read_cell(DiskHandle& disk, uint64_t index) {
    // The second value is never written, unless the extent has another owner's data.
    std::array<uint64_t, 2> values{};
    for (size_t part = 0; part < values.size(); ++part) {
      const MutableByteView output(reinterpret_cast<uint8_t*>(&values[part]), sizeof(uint64_t));
      EXPECT_TRUE(co_await await_callback<Status>(
          [&](auto done) { disk.read(get_offset(index, part), output, done); }));
    }
    EXPECT_TRUE(cells_[index].readable_values.contains(values[0]))
        << "disk " << name_ << ", extent " << index << ", value " << values[0];
    EXPECT_EQ(values[1], 0);
    cells_[index].readable_values = {values[0]};
  }

  Task<> write_cell(DiskHandle& disk, uint64_t index) {
    const uint64_t value = ++last_value_;
    const ByteView data(reinterpret_cast<const uint8_t*>(&value), sizeof(value));
    cells_[index].add_pending_value(value);
    const Status status = co_await await_callback<Status>(
        [&](auto done) { disk.write(get_offset(index, 0), data, done); });
    if (status) {
      cells_[index].readable_values = {value};
    } else {
      EXPECT_EQ(status.error().code, ErrorCode::no_space);
      cells_[index].readable_values.erase(value);
    }
  }

  Task<> trim_cells(DiskHandle& disk, uint64_t index, uint64_t count) {
    const std::span<Cell> cells = std::span(cells_).subspan(index, count);
    for (Cell& cell : cells) {
      cell.add_pending_value(0);
    }
    EXPECT_TRUE(co_await await_callback<Status>([&](auto done) {
      disk.zero(base_ + index * extent_size, count * extent_size, true, done);
    }));
    for (Cell& cell : cells) {
      cell.readable_values = {0};
    }
  }

  // Even and odd extents are written in different blocks, so that stale data shows in the other.
  uint64_t get_offset(uint64_t index, size_t part) const {
    return base_ + index * extent_size + (index + part) % 2 * block_size;
  }

  void record_flush() {
    ++flush_count;
    for (Cell& cell : cells_) {
      cell.recoverable_values = cell.readable_values;
    }
  }

  DiskCluster& cluster_;
  Random& random_;
  uint64_t& last_value_;
  bool is_shared_;
  std::string name_;
  uint64_t base_;
  std::array<Cell, extents_per_client> cells_;
};

void inject_fault(DiskCluster& cluster, std::deque<Client>& clients) {
  Random& random = cluster.simulator.get_random();
  const Client& victim = random.draw_element(clients);
  const size_t host = victim.host;
  // Directly after a flush, no other activity has yet committed what the flush omitted.
  if (random.draw_chance(0.5)) {
    ASSERT_TRUE(cluster.simulator.run_until(
        [&victim, flush_count = victim.flush_count] { return victim.flush_count != flush_count; }));
  }
  const bool crashes_host = random.draw_chance(0.8);
  if (crashes_host) {
    cluster.crash_host(host);
  }
  if (!crashes_host || random.draw_chance(0.3)) {
    const auto shard = static_cast<ShardId>(random.draw_index(cluster.logs.size()));
    cluster.restart_primary(shard, random.draw_chance(0.5));
  }
  if (crashes_host) {
    cluster.fence_host(host);
    cluster.start_host(host);
    for (Client& client : clients) {
      if (client.host == host) {
        client.start_on_host(random.draw_index(cluster.hosts.size()));
      }
    }
  }
}

void run_seed(uint64_t seed) {
  Random random(seed);
  const auto cache_size = random.draw_one_of<uint64_t>({128 * kibibyte, 4 * mebibyte});
  DiskCluster cluster({.seed = seed,
                       .volume_size = random.draw_one_of<uint64_t>({36, 36, 4096}) * extent_size,
                       .data_shard_count = random.draw_one_of<uint32_t>({1, 2, 4}),
                       .settings = {.cache_size = cache_size,
                                    .dirty_limit = cache_size / 2,
                                    .dirty_timeout = random.draw_one_of<Duration>({5ms, 5s}),
                                    .checkpoint_timeout = 5ms,
                                    .max_locks = random.draw_one_of<uint64_t>({32, 100000})}});
  ASSERT_TRUE(cluster.create_disks(0, {"shared"}, shared_client_count * client_region_size));
  uint64_t last_value = 0;
  std::deque<Client> clients;
  for (size_t index = 0; index < client_count; ++index) {
    clients.emplace_back(cluster, index, last_value).start_on_host(index % cluster.hosts.size());
  }
  for (int fault = 0; fault < 8; ++fault) {
    cluster.get_manager(random.draw_index(cluster.hosts.size()))
        .check_metadata([](const Result<DiskCheckReport>& report) {
          EXPECT_TRUE(report ? report->problems.empty() : report.error().code == ErrorCode::busy)
              << (report ? report->problems[0] : report.error().message);
        });
    cluster.simulator.run_for(random.draw_duration(0ms, 200ms));
    inject_fault(cluster, clients);
  }
  for (Client& client : clients) {
    client.is_stopping = true;
  }
  ASSERT_TRUE(cluster.simulator.run_until(
      [&] { return std::ranges::all_of(clients, &Client::is_stopped); }));

  for (const DiskInfo& disk : cluster.list_disks(0)) {
    EXPECT_TRUE(cluster.delete_disk(0, disk.name));
  }
  cluster.simulator.run_for(3s);
  const DiskCheckReport report = cluster.check_metadata(1);
  EXPECT_EQ(report.problems, std::vector<std::string>{});
  EXPECT_EQ(report.mapped_extent_count, 0);
  EXPECT_EQ(cluster.count_data_blocks(), 0);
}

TEST(CrashTest, SavedDataSurvivesAndNoExtentLeaks) {
  const uint64_t seed_count = read_environment("FENCEVOL_SEED_COUNT", 20);
  for (uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_seed(seed);
  }
}

}  // namespace
}  // namespace fencevol
