// Three monitors and some targets with real stores, on the simulator. OracleService replaces the
// shard server and the hosts.
#pragma once

#include <deque>

#include "monitor/monitor.h"
#include "shard_oracle.h"
#include "simulation/simulator/simulator.h"
#include "target/replication/replica_set.h"

namespace fencevol {

struct ClusterOptions {
  uint64_t seed = 1;
  size_t target_count = 2;
  uint32_t data_shard_count = 2;
  uint64_t store_size = 8 * mebibyte;
  Duration scrub_interval = 1h;
  Duration target_timeout = Settings{}.target_timeout;
  uint32_t min_copies = 1;
  WorkloadOptions workload;
};

class TestCluster {
 public:
  // Formats and starts every node, and waits until the cluster is healthy.
  explicit TestCluster(const ClusterOptions& options = {});

  Simulator& get_simulator() { return simulator_; }
  SimulatedNetwork& get_network() { return simulator_.get_network(); }
  SimulatedMachine& get_machine(size_t target);
  SimulatedProcess& get_process(size_t target) { return *targets_[target].process; }
  ReplicaSet& get_replicas(size_t target) { return *targets_[target].replicas; }
  ShardOracle& get_oracle(size_t shard) { return oracles_[shard]; }
  size_t get_shard_count() const { return oracles_.size(); }
  void run_for(Duration duration) { simulator_.run_for(duration); }

  void start_monitor(size_t monitor);
  void start_target(size_t target);
  void kill_target(size_t target) { get_process(target).kill_process(); }
  void set_writing(bool is_writing);
  Monitor& wait_for_idle_leader();
  void reboot_monitors();
  // `epoch` replaces the epoch that the monitors choose for the forced shards.
  void force_primary(size_t target, std::optional<ShardEpoch> epoch = {});
  // Returns the file offsets of the intact copies of the block's committed version.
  std::vector<uint64_t> find_block_copies(size_t target, size_t shard, BlockIndex block);
  // Flips a bit in the page at `offset` of the store. A second call restores it.
  void flip_bit(size_t target, uint64_t offset);
  // Flips a bit in each of those copies.
  void corrupt_block(size_t target, size_t shard, BlockIndex block);
  // Makes the reads of each of those copies fail.
  void make_block_unreadable(size_t target, size_t shard, BlockIndex block);

  // The newest view that a monitor holds.
  const View& get_view() const;
  const ShardEntry& get_entry(size_t shard) const { return get_view().shards[shard]; }
  std::vector<uint64_t> get_revisions() const;  // Of each shard's entry.
  std::vector<ReplicaStatistics> collect_statistics(size_t target);
  std::string describe_state();

  // Evaluates `predicate` every few simulated milliseconds.
  [[nodiscard]] bool wait_until(Function<bool()> predicate, Duration timeout = 120s);
  // Every shard commits further records.
  [[nodiscard]] bool wait_for_commits(Duration timeout = 120s);
  // Every replica is in sync and connected, and every shard is served by its preferred primary.
  [[nodiscard]] bool wait_until_healthy();
  // Reads every block through the primaries and compares it with the oracle.
  void verify_blocks();
  // Waits until the cluster is healthy, then verifies all blocks on all replicas.
  void verify_replicas();

 private:
  struct Target {
    SimulatedProcess* process = nullptr;
    ReplicaSet* replicas = nullptr;
  };

  bool is_healthy();
  FileImage& get_store_file(size_t target);

  std::deque<ShardOracle> oracles_;
  Simulator simulator_;
  std::vector<Monitor*> monitors_;
  std::vector<Target> targets_;
};

uint64_t get_counter(const std::string& name);

}  // namespace fencevol
