// Starts at which the end of a target's log cannot be read, or is misread (I17).
#include <gtest/gtest.h>

#include "base/counters.h"
#include "target/store/log/log_format.h"
#include "test_cluster.h"

namespace fencevol {
namespace {

// The oracles fail a test if a primary lacks a committed record.
class LogEndFault : public testing::TestWithParam<uint64_t> {
 protected:
  // The store is large enough that no checkpoint follows the last records.
  LogEndFault() : cluster_({.seed = GetParam(), .store_size = 256 * mebibyte}) {}

  FileImage& get_file(size_t target) {
    SimulatedDisk& disk = cluster_.get_machine(target).get_disk();
    return disk.get_file(disk.list_files().front());
  }

  // Commits records that neither the monitors' floor of two copies, nor a checkpoint of target 0,
  // covers yet.
  void commit_last_records() {
    const auto get_checkpoint_progress = [this] {
      const StoreStatistics statistics = cluster_.get_replicas(0).get_store_statistics().value();
      return std::pair(statistics.checkpoint_count, statistics.checkpoint_bytes);
    };
    while (true) {
      const LogPosition floor = cluster_.get_entry(1).committed_floor;
      ASSERT_TRUE(
          cluster_.wait_until([&] { return cluster_.get_entry(1).committed_floor != floor; }));
      old_files_ = {get_file(0), get_file(1)};
      const auto progress = get_checkpoint_progress();
      cluster_.run_for(100ms);
      if (get_checkpoint_progress() == progress) {
        return;
      }
    }
  }

  // Returns the offsets of the pages that were written since commit_last_records() began to wait.
  std::vector<uint64_t> list_last_pages(size_t target) {
    std::vector<uint64_t> offsets = get_file(target).list_nonzero_pages();
    Bytes old_page(block_size);
    Bytes page(block_size);
    std::erase_if(offsets, [&](uint64_t offset) {
      old_files_.at(target).read_bytes(offset, old_page);
      get_file(target).read_bytes(offset, page);
      return page == old_page;
    });
    EXPECT_FALSE(offsets.empty());
    return offsets;
  }

  std::vector<uint64_t> list_last_headers(size_t target) {
    return select_headers(target, list_last_pages(target));
  }

  std::vector<uint64_t> select_headers(size_t target, std::vector<uint64_t> offsets) {
    Bytes page(block_size);
    std::erase_if(offsets, [&](uint64_t offset) {
      get_file(target).read_bytes(offset, page);
      return !decode_batch_header(page,
                                  *decode<StoreNonce>(ByteView(page).first(sizeof(StoreNonce))));
    });
    return offsets;
  }

  void make_log_end_unreadable(size_t target) {
    for (const uint64_t offset : list_last_pages(target)) {
      get_file(target).make_unreadable(offset);
    }
  }

  void start_with_read_errors(const std::vector<size_t>& targets) {
    for (const size_t target : targets) {
      make_log_end_unreadable(target);
      cluster_.start_target(target);
    }
    cluster_.run_for(2s);
    for (const size_t target : targets) {
      get_file(target).make_all_readable();
    }
  }

  void cut_power() {
    cluster_.get_machine(0).cut_power(PowerLossMode::drop_all);
    cluster_.get_machine(1).cut_power(PowerLossMode::drop_all);
  }

  void exclude_target(size_t target) {
    cluster_.kill_target(target);
    ASSERT_TRUE(cluster_.wait_for_commits());
  }

  TestCluster cluster_;
  std::vector<FileImage> old_files_;
};

TEST_P(LogEndFault, ReadErrorsOnBothTargetsAfterAPowerCut) {
  commit_last_records();
  cut_power();
  start_with_read_errors({0, 1});
  cluster_.verify_replicas();
}

// The peer could be an old copy, as in the next test.
TEST_P(LogEndFault, PermanentReadErrorsOnOneTargetWaitUntilItsStoreIsMovedAside) {
  commit_last_records();
  cut_power();
  make_log_end_unreadable(0);
  cluster_.start_target(0);
  cluster_.start_target(1);
  ASSERT_FALSE(cluster_.wait_for_commits(20s));
  cluster_.kill_target(0);
  cluster_.get_machine(0).get_disk().erase_files();
  cluster_.start_target(0);
  cluster_.verify_replicas();
}

TEST_P(LogEndFault, DamagedLogIsReplacedAlsoIfBothHeadersOfASegmentAreDamaged) {
  commit_last_records();
  cluster_.kill_target(0);
  FileImage& file = get_file(0);
  const std::vector<uint64_t> last_headers = list_last_headers(0);
  ASSERT_GT(last_headers.size(), 6U);
  std::set<uint64_t> offsets(last_headers.begin(), last_headers.end() - 3);
  const std::vector<uint64_t> headers = select_headers(0, file.list_nonzero_pages());
  const auto is_segment_header = [&](uint64_t offset) {
    Bytes pages(2 * block_size);
    file.read_bytes(offset, pages);
    return std::equal(pages.begin(), pages.begin() + batch_header_size, pages.begin() + block_size);
  };
  // The intact last batches must remain reachable, also if they are in a new segment.
  std::erase_if(offsets, [&](uint64_t offset) { return is_segment_header(offset); });
  const auto segment_header = std::ranges::find_if(headers, [&](uint64_t offset) {
    return is_segment_header(offset) && std::ranges::count(last_headers, offset) == 0;
  });
  ASSERT_NE(segment_header, headers.end());
  offsets.insert({*segment_header, *segment_header + block_size});
  for (const uint64_t offset : offsets) {
    file.flip_bit(offset + 20, 0);
  }
  const uint64_t replacement_count = get_counter("replication.store_replaced");
  cluster_.start_target(0);
  cluster_.run_for(3s);
  EXPECT_EQ(get_counter("replication.store_replaced"), replacement_count);
  cluster_.verify_replicas();
  EXPECT_EQ(get_counter("replication.store_replaced"), replacement_count + 1);
}

TEST_P(LogEndFault, PeerWithAnOldDiskDoesNotCutAnUnreadableLog) {
  commit_last_records();
  cut_power();
  get_file(1) = old_files_.at(1);
  make_log_end_unreadable(0);
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.run_for(20s);
  EXPECT_FALSE(cluster_.get_replicas(0).get_store_statistics());
  get_file(0).make_all_readable();
  cluster_.verify_replicas();
}

TEST_P(LogEndFault, PeerWithAnOldDiskDoesNotCutTheLastBatch) {
  commit_last_records();
  cut_power();
  get_file(1) = old_files_.at(1);
  get_file(0).make_unreadable(list_last_headers(0).back());
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.run_for(20s);
  get_file(0).make_all_readable();
  cluster_.verify_replicas();
}

TEST_P(LogEndFault, UnreadableLastHeaderAfterAPowerCut) {
  commit_last_records();
  cut_power();
  get_file(0).make_unreadable(list_last_headers(0).back());
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_P(LogEndFault, ExcludedTargetKeepsItsAcknowledgedRecords) {
  commit_last_records();
  const Lsn committed_lsn = cluster_.get_oracle(1).get_committed_lsn();
  exclude_target(0);
  cluster_.kill_target(1);
  start_with_read_errors({0});
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_replicas(0).get_store_statistics().has_value(); }));
  cluster_.run_for(1s);
  EXPECT_GE(cluster_.collect_statistics(0).at(1).report.last_position.lsn, committed_lsn);
}

TEST_P(LogEndFault, MisreadHeadersOfTheOnlyCopy) {
  exclude_target(1);
  commit_last_records();
  cluster_.kill_target(0);
  const std::vector<uint64_t> offsets = list_last_headers(0);
  for (const uint64_t offset : offsets) {
    get_file(0).flip_bit(offset + GetParam() * 4, 0);
  }
  cluster_.start_target(0);
  cluster_.run_for(1s);
  for (const uint64_t offset : offsets) {
    get_file(0).flip_bit(offset + GetParam() * 4, 0);
  }
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_P(LogEndFault, OutdatedMarkersOfTheOnlyCopy) {
  exclude_target(1);
  auto& regions = cluster_.get_machine(0).get_volatile_regions();
  std::map<std::string, std::shared_ptr<Bytes>> old_regions;
  for (const auto& [path, bytes] : regions) {
    old_regions[path] = std::make_shared<Bytes>(*bytes);
  }
  commit_last_records();
  cluster_.kill_target(0);
  regions = old_regions;
  start_with_read_errors({0});
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

TEST_P(LogEndFault, DamagedMarkersOfTheOnlyCopy) {
  exclude_target(1);
  commit_last_records();
  cluster_.kill_target(0);
  for (const auto& [path, bytes] : cluster_.get_machine(0).get_volatile_regions()) {
    if (path.find("/shard-") != std::string::npos) {
      for (const size_t lsn_offset : {32, 72}) {
        bytes->at(lsn_offset + 4) ^= 1;
      }
    }
  }
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

// I23
TEST_P(LogEndFault, SalvagedLogServesOnlyAfterAnOverride) {
  commit_last_records();
  cut_power();
  cluster_.get_machine(1).get_disk().erase_files();
  std::vector<uint64_t> offsets = list_last_headers(0);
  // The newest end marker must remain, and a reused segment can precede the older batches.
  std::ranges::sort(offsets, {}, [this](uint64_t offset) {
    Bytes header(batch_header_size);
    get_file(0).read_bytes(offset, header);
    const auto fields = decode<std::pair<BatchHeader, uint32_t>>(header);
    return std::pair(fields.value().first.sequence, offset);
  });
  for (size_t index = 0; index + 1 < offsets.size(); ++index) {
    Bytes header(batch_header_size);
    Bytes next_header(batch_header_size);
    get_file(0).read_bytes(offsets[index], header);
    get_file(0).read_bytes(offsets[index + 1], next_header);
    // Only the copy of its first header shows that a segment belongs to the log.
    if (header != next_header) {
      get_file(0).write_pages(offsets[index], Bytes(block_size), WriteMode::durable);
    }
  }
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.run_for(2s);
  ASSERT_FALSE(cluster_.get_replicas(0).get_store_statistics());
  ASSERT_TRUE(cluster_.get_simulator().run_task(cluster_.get_replicas(0).salvage_store()));
  for (int start = 0; start < 2; ++start) {
    ASSERT_FALSE(cluster_.wait_for_commits(20s));
    cluster_.get_machine(0).cut_power();
    cluster_.start_target(0);
  }
  cluster_.run_for(2s);
  for (size_t shard = 0; shard < cluster_.get_shard_count(); ++shard) {
    cluster_.get_oracle(shard).allow_data_loss();
  }
  cluster_.force_primary(0);
  cluster_.verify_replicas();
  cut_power();
  cluster_.start_target(0);
  cluster_.start_target(1);
  cluster_.verify_replicas();
}

INSTANTIATE_TEST_SUITE_P(, LogEndFault, testing::Range<uint64_t>(1, 5));

// K23: an ordinary power cut under load can leave what equal damage on both targets leaves.
TEST(PowerCutUnderLoad, NeedsNoOperatorAlthoughBothTargetsDropABatch) {
  size_t common_drop_count = 0;
  for (uint64_t seed = 1; seed <= 80 && common_drop_count == 0; ++seed) {
    TestCluster cluster({.seed = seed, .workload = {.interval = 200us}});
    cluster.run_for(100ms + seed * 37us);
    for (const size_t target : {0, 1}) {
      cluster.get_machine(target).cut_power(PowerLossMode::tear_pages);
    }
    // Until the targets have compared their logs, no record replaces the reports.
    LinkConditions& conditions =
        cluster.get_network().get_link(cluster.get_machine(0), cluster.get_machine(1)).conditions;
    conditions.min_latency = conditions.max_latency = 1s;
    cluster.set_writing(false);
    cluster.start_target(0);
    cluster.start_target(1);
    cluster.run_for(500ms);
    const auto has_dropped_batch = [&cluster](size_t target) {
      const std::vector<ReplicaStatistics> shards = cluster.collect_statistics(target);
      return !shards.empty() && shards.at(1).report.has_dropped_batch;
    };
    common_drop_count += has_dropped_batch(0) && has_dropped_batch(1) ? 1 : 0;
    conditions = {};
    ASSERT_TRUE(cluster.wait_until_healthy()) << "seed " << seed;
  }
  EXPECT_GT(common_drop_count, 0U);
}

}  // namespace
}  // namespace fencevol
