// What the primaries report about a host whose connections are reset repeatedly.
#include "shard_fixture.h"

namespace fencevol {
namespace {

constexpr uint32_t large_size = 64 * block_size;  // One message, which takes 4 s on a slow link.
constexpr uint64_t slow_bytes_per_second = 64 * kibibyte;
constexpr Duration stall_timeout = Settings{}.stall_timeout;

// Host 0 holds the locks, and host 1 waits for them.
class Reconnect : public ShardFixture {
 protected:
  Reconnect() {
    network.get_options().min_buffer_size = network.get_options().max_buffer_size = 8 * kibibyte;
    network.get_options().split_probability = 0;  // Small segments ignore the rate of a link.
    start_cluster({.dirty_timeout = 1h});
    simulator.run_for(2s);
  }

  SimulatedMachine& get_host_machine(size_t host) {
    return simulator.get_machine(view.hosts[host].name);
  }

  void limit_upload() {
    network.get_link(get_host_machine(0), target->get_machine()).conditions.bytes_per_second =
        slow_bytes_per_second;
  }

  void limit_download(uint64_t bytes_per_second) {
    network.get_link(target->get_machine(), get_host_machine(0)).conditions.bytes_per_second =
        bytes_per_second;
  }

  // Later sessions of 500 ms carry less than one block, so that splitting a read is of no use.
  void starve_download() {
    network.get_options().min_buffer_size = network.get_options().max_buffer_size = 2 * kibibyte;
    limit_download(6 * kibibyte);
  }

  auto start_metadata_access(size_t host, BlockIndex block, LockMode mode) {
    return start_operation([&](auto done) {
      hosts[host].volume->pin_block(block, mode, [=, this](Result<BlockPin> pin) {
        if (mode == LockMode::exclusive) {
          ++pin.value().modify_bytes(*hosts[host].group).back();
        }
        done();
      });
    });
  }

  // Returns a flush of host 0 on a slow link. It is one message, because metadata is never split.
  auto start_slow_flush() {
    for (BlockIndex block = 0; block < large_size / block_size; ++block) {
      wait_for_result(start_metadata_access(0, block, LockMode::exclusive));
    }
    limit_upload();
    return start_flush(0);
  }

  // Returns a write of host 1 that waits for a large write of host 0 on a slow link.
  auto start_blocked_write() {
    start_slow_flush();
    return start_metadata_access(1, 0, LockMode::exclusive);
  }

  // Returns a large read of host 0 on a slow link. It pins its lock until the reply arrives.
  auto start_slow_read() {
    for (BlockIndex block = 0; block < large_size / block_size; ++block) {
      get_data_log().get_blocks()[block] = Bytes(block_size, 1);
    }
    limit_download(4 * slow_bytes_per_second);
    Bytes& output = buffers.emplace_back(large_size);
    auto read =
        start_operation<Status>([&](auto done) { hosts[0].volume->read(extent, 0, output, done); });
    simulator.run_for(50ms);  // The grant can arrive with the first 8 KiB of the reply.
    return read;
  }

  bool is_any_host_reported() const {
    return std::ranges::any_of(
        logs, [](const auto& log) { return !log->report.unresponsive_hosts.empty(); });
  }

  // Calls `inject_fault` every `interval` for `duration`. Returns the time until a host is
  // reported.
  std::optional<Duration> repeat_fault(Duration interval, Duration duration,
                                       Callback<> inject_fault) {
    const Duration start_time = simulator.get_time();
    while (simulator.get_time() - start_time < duration) {
      inject_fault();
      if (simulator.run_until([this] { return is_any_host_reported(); }, interval)) {
        return simulator.get_time() - start_time;
      }
    }
    return std::nullopt;
  }

  void reset_host(size_t host) {
    network.reset_connections(get_host_machine(host), target->get_machine());
    network.get_link(target->get_machine(), get_host_machine(host)).busy_until = {};
  }

  std::optional<Duration> repeat_resets(Duration interval, Duration duration,
                                        const std::vector<size_t>& reset_hosts = {0}) {
    return repeat_fault(interval, duration, [&] {
      for (const size_t host : reset_hosts) {
        reset_host(host);
      }
    });
  }

  void expect_holder_reported(ShardId shard, Duration reset_interval, Duration timeout) {
    const std::optional<Duration> delay = repeat_resets(reset_interval, 120s);
    ASSERT_TRUE(delay);
    RecordProperty("delay_ms", static_cast<int>(*delay / 1ms));
    EXPECT_GE(*delay, stall_timeout);
    EXPECT_LE(*delay, timeout);
    EXPECT_EQ(logs[to_integer(shard)]->report.unresponsive_hosts,
              (std::vector{HostIdentity{HostId{0}, HostEpoch{1}}}));
  }

  template <class Value>
  void expect_completion_without_report(const std::shared_ptr<std::optional<Value>>& result) {
    ASSERT_TRUE(simulator.run_until([&] { return result->has_value() || is_any_host_reported(); }));
    EXPECT_FALSE(is_any_host_reported());
  }

  SimulatedNetwork& network = simulator.get_network();
};

TEST_F(Reconnect, AHolderWhoseWriteNeverArrivesIsReported) {
  start_blocked_write();
  expect_holder_reported(metadata_shard, 1s, 18s);
}

// The first session starts before the write.
TEST_F(Reconnect, LessFrequentResetsAreReportedAfterEightSessions) {
  start_blocked_write();
  expect_holder_reported(metadata_shard, 3s, 9 * 3s + 2s);
}

TEST_F(Reconnect, AHolderWhoseReadReplyNeverArrivesIsReported) {
  start_slow_read();
  const auto write = start_write(1, 0, Bytes(block_size, 2));
  starve_download();
  expect_holder_reported(data_shard, 500ms, 18s);
  EXPECT_FALSE(write->has_value()) << "host 0 did not hold the lock";
}

TEST_F(Reconnect, AHostKeepsItsSessionWhileOneReplyArrivesFor16Seconds) {
  const auto read = start_slow_read();
  limit_download(large_size / 16);
  expect_completion_without_report(read);
}

TEST_F(Reconnect, AFewResetsReportNobody) {
  const auto write = start_blocked_write();
  EXPECT_FALSE(repeat_resets(3s, 24s));
  EXPECT_FALSE(write->has_value());
  expect_completion_without_report(write);
}

TEST_F(Reconnect, AShortBurstOfResetsReportsNobody) {
  const auto write = start_blocked_write();
  EXPECT_FALSE(repeat_resets(200ms, stall_timeout - 1s));
  EXPECT_FALSE(write->has_value());
  expect_completion_without_report(write);
}

TEST_F(Reconnect, ResetsOfMostHostsReportNobody) {
  const auto write = start_blocked_write();
  EXPECT_FALSE(repeat_resets(1s, 60s, {0, 1, 2}));
  EXPECT_FALSE(repeat_resets(1s, 60s, {0, 2}));
  EXPECT_FALSE(write->has_value());
  expect_completion_without_report(write);
}

TEST_F(Reconnect, ADataWriteIsSplitUntilItFitsIntoASession) {
  Bytes data(large_size);
  for (size_t offset = 0; offset < data.size(); ++offset) {
    data[offset] = static_cast<uint8_t>(1 + offset / block_size);
  }
  ASSERT_TRUE(write_bytes(0, 0, data));
  limit_upload();
  const auto write = start_write(1, large_size - 1, Bytes(1, 0));
  const auto flush = start_flush(0);
  EXPECT_FALSE(repeat_resets(1s, 20s));
  ASSERT_TRUE(write->has_value() && flush->has_value());
  data.back() = 0;
  EXPECT_EQ(read_bytes(2, 0, large_size), data);
}

TEST_F(Reconnect, AReadIsSplitIntoItsBlocks) {
  Bytes data(large_size);
  for (BlockIndex block = 0; block < large_size / block_size; ++block) {
    if (block % 5 != 0) {
      get_data_log().get_blocks()[block] = Bytes(block_size, block);
      std::fill_n(&data[block * block_size], block_size, block);
    }
  }
  limit_download(slow_bytes_per_second);
  Bytes output(large_size, 0xff);
  const auto read =
      start_operation<Status>([&](auto done) { hosts[0].volume->read(extent, 0, output, done); });
  simulator.run_for(200ms);
  const auto write = start_write(1, 0, Bytes(block_size, 2));
  EXPECT_FALSE(repeat_resets(1s, 10s));
  ASSERT_TRUE(read->has_value() && **read && write->has_value());
  EXPECT_EQ(output, data);
}

TEST_F(Reconnect, ThePartsOfAWriteThatHasTakenEffectAreDuplicates) {
  ASSERT_TRUE(write_bytes(0, 0, Bytes(large_size, 1)));
  get_data_log().hold_commits(true);
  const auto flush = start_flush(0);
  simulator.run_for(1s);
  ASSERT_EQ(get_data_log().count_uncommitted_bytes(), large_size);
  EXPECT_FALSE(repeat_resets(1s, 10s));
  EXPECT_EQ(get_data_log().count_uncommitted_bytes(), large_size);
  EXPECT_FALSE(flush->has_value());

  restart_primary(data_shard, false);
  wait_for_result(flush);
  EXPECT_EQ(read_bytes(1, 0, large_size), Bytes(large_size, 1));
}

TEST_F(Reconnect, RepeatedFailoversReportNobody) {
  const auto write = start_blocked_write();
  EXPECT_FALSE(repeat_fault(1s, 60s, [&] { restart_primary(metadata_shard, true); }));
  EXPECT_FALSE(write->has_value());
  expect_completion_without_report(write);
}

TEST_F(Reconnect, AHolderThatCommitsBlocksInEachSessionIsNotReported) {
  constexpr uint32_t write_size = 8 * block_size;
  constexpr ExtentIndex extent_count = 64;
  for (ExtentIndex index = 0; index < extent_count; ++index) {
    ASSERT_TRUE(write_bytes(0, 0, Bytes(write_size, 1), {data_shard, index}));
  }
  wait_for_result(start_flush(0));
  limit_upload();
  for (ExtentIndex index = 0; index < extent_count; ++index) {
    ASSERT_TRUE(write_bytes(0, 0, Bytes(write_size, 2), {data_shard, index}));
    start_flush(0);
    simulator.run_for(1ms);
  }
  const auto write = start_write(1, 0, Bytes(write_size, 3), {data_shard, extent_count - 1});
  EXPECT_FALSE(repeat_resets(1s, 2 * stall_timeout));
  EXPECT_FALSE(write->has_value());
  EXPECT_FALSE(repeat_resets(1s, 60s));
  EXPECT_TRUE(write->has_value());
}

// Its releases are queued behind a write that never arrives, and take effect with the next reclaim.
TEST_F(Reconnect, AHolderThatReleasesALockInEachSessionIsNotReported) {
  constexpr ExtentIndex extent_count = 30;
  for (ExtentIndex index = 1; index <= extent_count; ++index) {
    wait_for_result(start_metadata_access(0, index * blocks_per_extent, LockMode::shared));
  }
  const auto blocked_write = start_blocked_write();
  for (ExtentIndex index = 1; index <= extent_count; ++index) {
    simulator.run_for(100ms);
    const auto write = start_metadata_access(1, index * blocks_per_extent, LockMode::exclusive);
    ASSERT_FALSE(simulator.run_until([this] { return is_any_host_reported(); }, 2s));
    EXPECT_FALSE(write->has_value());
    reset_host(0);
    expect_completion_without_report(write);
  }
  EXPECT_FALSE(blocked_write->has_value());
}

TEST_F(Reconnect, AHolderThatWaitsForACommitIsNotReported) {
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  get_data_log().hold_commits(true);
  start_write(1, 0, Bytes(block_size, 2));
  EXPECT_FALSE(repeat_resets(1s, 60s));
  EXPECT_EQ(get_data_log().report.awaited_hosts.size(), 1);
}

TEST_F(Reconnect, AHolderThatWaitsForThePrimarysDiskIsNotReported) {
  get_data_log().are_reads_stalled = true;
  start_slow_read();
  start_write(1, 0, Bytes(block_size, 2));
  EXPECT_FALSE(repeat_resets(500ms, 60s));
  EXPECT_EQ(get_data_log().report.awaited_hosts.size(), 1);
}

TEST_F(Reconnect, AStalledWriteThatNobodyWaitsForHasNoLaterEffect) {
  const auto flush = start_slow_flush();
  EXPECT_FALSE(repeat_resets(1s, 60s));
  EXPECT_FALSE(flush->has_value());
  expect_completion_without_report(flush);
  expect_completion_without_report(start_blocked_write());
}

// The primary cannot observe that the last reply has arrived.
TEST_F(Reconnect, AStalledReadThatNobodyWaitsForHasNoLaterEffect) {
  const auto read = start_slow_read();
  starve_download();
  EXPECT_FALSE(repeat_resets(500ms, 60s));
  EXPECT_FALSE(read->has_value());
  limit_download(4 * slow_bytes_per_second);
  expect_completion_without_report(read);
  ASSERT_TRUE(write_bytes(0, 0, Bytes(block_size, 1)));
  get_data_log().hold_commits(true);
  reset_host(0);
  start_flush(0);
  start_write(1, 0, Bytes(block_size, 2));
  EXPECT_FALSE(simulator.run_until([this] { return is_any_host_reported(); }, 10s));
  EXPECT_EQ(get_data_log().report.awaited_hosts.size(), 1);
}

}  // namespace
}  // namespace fencevol
