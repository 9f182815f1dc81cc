#include "test_cluster.h"

#include <gtest/gtest.h>

#include "base/check.h"
#include "base/counters.h"
#include "target/replication/log_history.h"

namespace fencevol {

uint64_t get_counter(const std::string& name) {
  return get_counters().at(name);
}

TestCluster::TestCluster(const ClusterOptions& options)
    : oracles_(options.data_shard_count + 1),
      simulator_(options.seed),
      targets_(options.target_count) {
  ClusterConfig& config = simulator_.get_cluster_config();
  config = make_cluster_config(3, options.target_count, 0);
  config.data_shard_count = options.data_shard_count;
  config.min_copies = options.min_copies;
  for (ShardOracle& oracle : oracles_) {
    oracle.options = options.workload;
  }
  oracles_.front().options.extent_count = 1;  // The metadata shard has little space.
  for (const NodeConfig& node : config.monitors) {
    SimulatedProcess& process = simulator_.start_process(node.name);
    FENCEVOL_CHECK(simulator_.run_task(Monitor::format(process.get_context())));
    monitors_.push_back(
        &process.adopt_object(simulator_.run_task(Monitor::start(process.get_context())).value()));
  }
  for (NodeConfig& node : config.targets) {
    node.settings.target_timeout = options.target_timeout;
    node.settings.target.store_size = options.store_size;
    node.settings.target.cache_size = 0;  // The tests delay and damage reads of the disk.
    node.settings.target.scrub_interval = options.scrub_interval;
    SimulatedProcess& process = simulator_.start_process(node.name);
    FENCEVOL_CHECK(simulator_.run_task(format_replicas(process.get_context())));
    process.kill_process();
  }
  for (size_t target = 0; target < targets_.size(); ++target) {
    start_target(target);
  }
  EXPECT_TRUE(wait_until_healthy()) << describe_state();
}

SimulatedMachine& TestCluster::get_machine(size_t target) {
  return simulator_.get_machine(simulator_.get_cluster_config().targets[target].name);
}

void TestCluster::start_monitor(size_t monitor) {
  SimulatedProcess& process =
      simulator_.start_process(simulator_.get_cluster_config().monitors[monitor].name);
  monitors_[monitor] =
      &process.adopt_object(simulator_.run_task(Monitor::start(process.get_context())).value());
}

void TestCluster::start_target(size_t target) {
  SimulatedProcess& process = simulator_.start_process(get_machine(target).get_name());
  const ShardServiceConstructor create_factory = [this](const NodeContext& context, ShardId shard) {
    return ShardServiceFactory([this, context, shard](PrimaryLog& log, const Lease&, ViewPointer) {
      return std::make_unique<OracleService>(context, oracles_[to_integer(shard)], log);
    });
  };
  targets_[target] = {&process,
                      &process.create_object<ReplicaSet>(process.get_context(), create_factory)};
}

void TestCluster::set_writing(bool is_writing) {
  for (ShardOracle& oracle : oracles_) {
    oracle.options.is_writing = is_writing;
  }
}

void TestCluster::reboot_monitors() {
  monitors_.clear();
  const std::vector<NodeConfig>& nodes = simulator_.get_cluster_config().monitors;
  for (const NodeConfig& node : nodes) {
    simulator_.get_machine(node.name).cut_power();
  }
  for (const NodeConfig& node : nodes) {
    SimulatedProcess& process = simulator_.start_process(node.name);
    monitors_.push_back(
        &process.adopt_object(simulator_.run_task(Monitor::start(process.get_context())).value()));
  }
}

Monitor& TestCluster::wait_for_idle_leader() {
  const auto can_propose = [](Monitor* monitor) { return monitor->get_consensus().can_propose(); };
  const bool has_leader = wait_until([&] { return std::ranges::any_of(monitors_, can_propose); });
  FENCEVOL_CHECK(has_leader, "no monitor can propose a view");
  return **std::ranges::find_if(monitors_, can_propose);
}

void TestCluster::force_primary(size_t target, std::optional<ShardEpoch> epoch) {
  Monitor& leader = wait_for_idle_leader();
  Result<Decision> decision = decide_forced_primary(
      leader.get_view(), leader.collect_current_evidence(), static_cast<TargetId>(target));
  ASSERT_TRUE(decision) << decision.error().message;
  for (const ShardId shard : std::exchange(decision->view.unconfirmed_overrides, {})) {
    ShardEntry& entry = decision->view.shards[to_integer(shard)];
    entry.epoch = entry.override_epoch = epoch.value_or(entry.epoch);
  }
  leader.propose_decision(std::move(*decision));
}

FileImage& TestCluster::get_store_file(size_t target) {
  return get_machine(target).get_disk().get_file(
      simulator_.get_cluster_config().targets[target].store_path);
}

std::vector<uint64_t> TestCluster::find_block_copies(size_t target, size_t shard,
                                                     BlockIndex block) {
  const ShardOracle& oracle = oracles_[shard];
  const Bytes expected =
      ShardOracle::make_block(oracle.get_value(block, oracle.get_committed_lsn()));
  FileImage& file = get_store_file(target);
  std::vector<uint64_t> offsets;
  Bytes page(block_size);
  for (const uint64_t offset : file.list_nonzero_pages()) {
    file.read_bytes(offset, page);
    if (page == expected) {
      offsets.push_back(offset);
    }
  }
  return offsets;
}

void TestCluster::flip_bit(size_t target, uint64_t offset) {
  get_store_file(target).flip_bit(offset + 100, 3);
}

void TestCluster::corrupt_block(size_t target, size_t shard, BlockIndex block) {
  const std::vector<uint64_t> offsets = find_block_copies(target, shard, block);
  EXPECT_FALSE(offsets.empty()) << "block " << block << " is not on the disk";
  for (const uint64_t offset : offsets) {
    flip_bit(target, offset);
  }
}

void TestCluster::make_block_unreadable(size_t target, size_t shard, BlockIndex block) {
  for (const uint64_t offset : find_block_copies(target, shard, block)) {
    get_store_file(target).make_unreadable(offset);
  }
}

const View& TestCluster::get_view() const {
  return std::ranges::max(monitors_, {},
                          [](Monitor* monitor) { return monitor->get_view().version; })
      ->get_view();
}

std::vector<uint64_t> TestCluster::get_revisions() const {
  std::vector<uint64_t> revisions;
  for (const ShardEntry& entry : get_view().shards) {
    revisions.push_back(entry.revision);
  }
  return revisions;
}

std::vector<ReplicaStatistics> TestCluster::collect_statistics(size_t target) {
  if (!get_process(target).is_alive()) {
    return {};
  }
  return simulator_.run_task(get_replicas(target).collect_statistics())
      .value_or(std::vector<ReplicaStatistics>{});
}

std::string TestCluster::describe_state() {
  std::string text;
  for (const ShardEntry& entry : get_view().shards) {
    text += fmt::format("epoch={} revision={} primary={} in_sync_count={} floor={}\n", entry.epoch,
                        entry.revision, entry.primary, entry.in_sync.size(),
                        format_position(entry.committed_floor));
  }
  for (size_t target = 0; target < targets_.size(); ++target) {
    if (const std::optional<Error>& error = get_process(target).get_exit_error()) {
      text += fmt::format("target {} exited: {}\n", target, error->message);
    }
    for (const ReplicaStatistics& statistics : collect_statistics(target)) {
      const ShardReport& report = statistics.report;
      text += fmt::format("target {} shard {}: revision={} role={} last={} committed={} {}\n",
                          target, report.shard, report.revision, report.role,
                          format_position(report.last_position),
                          format_position(report.committed_position), report.waiting_reason);
    }
  }
  return text;
}

bool TestCluster::wait_until(Function<bool()> predicate, Duration timeout) {
  const Duration deadline = simulator_.get_time() + timeout;
  while (!predicate()) {
    if (simulator_.get_time() >= deadline) {
      return false;
    }
    simulator_.run_for(5ms);
  }
  return true;
}

bool TestCluster::wait_for_commits(Duration timeout) {
  std::vector<Lsn> expected_lsns;
  expected_lsns.reserve(oracles_.size());
  for (const ShardOracle& oracle : oracles_) {
    expected_lsns.push_back(oracle.get_committed_lsn() + oracle.options.max_uncommitted_count + 2);
  }
  return wait_until(
      [&] {
        return std::ranges::equal(oracles_, expected_lsns, std::greater_equal(),
                                  &ShardOracle::get_committed_lsn);
      },
      timeout);
}

bool TestCluster::is_healthy() {
  const View view = get_view();
  for (const ShardEntry& entry : view.shards) {
    if (entry.in_sync.size() != entry.replicas.size() || entry.primary != entry.replicas.front()) {
      return false;
    }
  }
  for (size_t target = 0; target < targets_.size(); ++target) {
    const std::vector<ReplicaStatistics> shards = collect_statistics(target);
    const auto is_settled = [&](const ReplicaStatistics& statistics) {
      const ShardReport& report = statistics.report;
      const ShardEntry& entry = view.get_shard(report.shard);
      return !entry.is_in_sync(static_cast<TargetId>(target)) ||
             (report.revision == entry.revision && report.role >= ReplicaRole::backup &&
              !report.change && report.waiting_reason.empty());
    };
    if (shards.empty() || !std::ranges::all_of(shards, is_settled)) {
      return false;
    }
  }
  return true;
}

bool TestCluster::wait_until_healthy() {
  // Longer than target_timeout, so that no failure is still undetected.
  constexpr Duration min_healthy_duration = 1s;
  Duration unhealthy_time = simulator_.get_time();
  return wait_until([&] {
    simulator_.run_for(45ms);
    if (!is_healthy()) {
      unhealthy_time = simulator_.get_time();
    }
    return simulator_.get_time() - unhealthy_time >= min_healthy_duration;
  });
}

void TestCluster::verify_blocks() {
  for (ShardOracle& oracle : oracles_) {
    ASSERT_TRUE(wait_until([&] { return oracle.service != nullptr; })) << describe_state();
    const uint64_t failed_read_count = oracle.failed_read_count;
    for (ExtentIndex extent = 0; extent < oracle.options.extent_count; ++extent) {
      oracle.service->read_extent(extent);
    }
    ASSERT_TRUE(wait_until([&] {
      return oracle.service != nullptr && oracle.service->get_pending_read_count() == 0;
    }));
    EXPECT_EQ(oracle.failed_read_count, failed_read_count);
  }
}

void TestCluster::verify_replicas() {
  ASSERT_TRUE(wait_until_healthy()) << describe_state();
  verify_blocks();
  size_t comparison_count = 0;
  for (const Target& target : targets_) {
    const auto comparisons = simulator_.run_task(target.replicas->compare_replicas()).value();
    for (const ReplicaComparison& comparison : comparisons) {
      EXPECT_EQ(comparison.outcome, ComparisonOutcome::equal) << comparison.detail;
      ++comparison_count;
    }
    const auto reports = simulator_.run_task(target.replicas->scrub_replicas()).value();
    for (const ScrubReport& report : reports) {
      EXPECT_EQ(report.repaired_block_count + report.unrepaired_block_count, 0U);
    }
  }
  EXPECT_EQ(comparison_count, oracles_.size());
}

}  // namespace fencevol
