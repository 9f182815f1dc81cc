// Real monitors and members on the simulator, with stubs for what runs behind the members. The
// stubs check the safety rules of membership whenever they see a view.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "cluster/member.h"
#include "monitor/monitor.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {

class ViewChecker {
 public:
  void check_view(const ViewPointer& view) {
    const auto [known, is_new] = encoded_views_.emplace(view->version, encode(*view));
    EXPECT_TRUE(is_new || known->second == encode(*view)) << "two views " << view->version;
    if (!newest_ || view->version > newest_->version) {
      check_succession(*view);
      newest_ = view;
    }
    check_leases();
  }

  // I1, I2: no process holds a lease under an epoch that a committed view has ended.
  void check_leases() {
    std::erase_if(leases_, [](const LeaseRecord& record) { return !record.process->is_alive(); });
    for (const LeaseRecord& record : leases_) {
      if (newest_->find_host(record.identity.host)->epoch > record.identity.epoch) {
        EXPECT_FALSE(record.lease->is_held(record.process->get_main_loop().get_time()))
            << record.process->get_name() << " epoch " << to_integer(record.identity.epoch);
      }
    }
  }

  void add_epoch(SimulatedProcess& process, HostIdentity identity,
                 std::shared_ptr<const Lease> lease) {
    EXPECT_TRUE(started_epochs_.insert(identity).second) << "an epoch started twice";
    leases_.push_back({&process, identity, std::move(lease)});
  }

  const ViewPointer& get_newest_view() const { return newest_; }

 private:
  struct LeaseRecord {
    SimulatedProcess* process;
    HostIdentity identity;
    std::shared_ptr<const Lease> lease;
  };

  void check_succession(const View& view) const {
    if (!newest_) {
      return;
    }
    ASSERT_GE(view.hosts.size(), newest_->hosts.size());
    for (size_t index = 0; index < newest_->hosts.size(); ++index) {
      const HostEntry& before = newest_->hosts[index];
      const HostEntry& after = view.hosts[index];
      EXPECT_EQ(after.name, before.name);
      EXPECT_GE(after.epoch, before.epoch);
      EXPECT_FALSE(after.epoch == before.epoch && before.state == HostState::fencing &&
                   after.state != HostState::fencing);
    }
    for (size_t index = 0; index < view.shards.size(); ++index) {
      const ShardEntry& before = newest_->shards[index];
      const ShardEntry& after = view.shards[index];
      EXPECT_GE(after.revision, before.revision);
      EXPECT_GE(after.epoch,
                after.primary != before.primary ? get_next(before.epoch) : before.epoch);
    }
  }

  std::map<uint64_t, Bytes> encoded_views_;
  ViewPointer newest_;
  std::set<HostIdentity> started_epochs_;
  std::vector<LeaseRecord> leases_;
};

class StubHost final : public HostMemberObserver {
 public:
  StubHost(SimulatedProcess& process, ViewChecker& checker, const HostMemberOptions& options)
      : process_(process),
        checker_(checker),
        member_(create_host_member(process.get_context(), *this, options)) {}

  void on_epoch_start(HostIdentity new_identity, std::shared_ptr<const Lease> new_lease,
                      ViewPointer view) override {
    EXPECT_FALSE(identity);
    identity = new_identity;
    lease_ = std::move(new_lease);
    on_view(view);
    checker_.add_epoch(process_, new_identity, lease_);
  }
  void on_view(ViewPointer view) override { checker_.check_view(view); }
  void on_epoch_end() override {
    EXPECT_FALSE(has_lease());
    identity.reset();
    ++fence_count;
  }

  Duration get_lease_held_duration() const {
    return lease_ ? lease_->get_held_duration(process_.get_main_loop().get_time()) : Duration{};
  }
  bool has_lease() const { return get_lease_held_duration() > 0s; }
  HostMember& get_member() { return *member_; }

  std::optional<HostIdentity> identity;
  size_t fence_count = 0;

 private:
  SimulatedProcess& process_;
  ViewChecker& checker_;
  std::shared_ptr<const Lease> lease_;
  std::unique_ptr<HostMember> member_;
};

// Has an empty log that is always in sync, and writes fence records at once.
class StubTarget {
 public:
  StubTarget(const NodeContext& context, ViewChecker& checker)
      : member_(create_target_member(context)) {
    for (uint32_t index = 0; index <= context.cluster.data_shard_count; ++index) {
      member_->set_shard_report({.shard = ShardId{index}});
    }
    member_->subscribe(context.loop, [this, &checker](ViewPointer view) {
      checker.check_view(view);
      view_ = std::move(view);
      send_reports();
    });
  }

  void send_reports() {
    for (uint32_t index = 0; index < view_->shards.size(); ++index) {
      member_->set_shard_report(make_report(ShardId{index}));
    }
  }

  std::vector<HostIdentity> awaited_hosts;
  std::vector<HostIdentity> unresponsive_hosts;
  Duration commit_stall{};
  bool is_peer_lost = false;  // Requests the exclusion of the peer.

 private:
  ShardReport make_report(ShardId shard) const {
    const ShardEntry& entry = view_->get_shard(shard);
    const TargetId self = member_->get_target_id();
    const TargetId peer{1 - to_integer(self)};
    const bool is_redundant = entry.in_sync.size() == 2;
    ShardReport report{.shard = shard, .revision = entry.revision};
    if (entry.primary != self) {
      report.role = is_redundant ? ReplicaRole::backup : ReplicaRole::resyncing;
    } else if (entry.primary_incarnation != member_->get_incarnation()) {
      report.change = {ShardChangeKind::restart_primary, entry.revision};
    } else {
      report.role = ReplicaRole::primary;
      report.commit_stall = commit_stall;
      report.settings_revision = view_->settings_revision;
      report.fencing = {list_fencing_hosts(), awaited_hosts, unresponsive_hosts};
    }
    if (is_peer_lost && is_redundant) {
      report.change = {ShardChangeKind::exclude_peer, entry.revision, peer};
    }
    return report;
  }

  std::vector<HostIdentity> list_fencing_hosts() const {
    std::vector<HostIdentity> hosts;
    for (uint32_t index = 0; index < view_->hosts.size(); ++index) {
      if (view_->hosts[index].state == HostState::fencing) {
        hosts.push_back({HostId{index}, view_->hosts[index].epoch});
      }
    }
    return hosts;
  }

  ViewPointer view_;
  std::unique_ptr<TargetMember> member_;
};

// Runs a Monitor without the administration server.
class MonitorRunner {
 public:
  explicit MonitorRunner(const NodeContext& context) {
    tasks_.spawn(Monitor::start(context), [this, context](Result<std::unique_ptr<Monitor>> result) {
      if (result) {
        monitor = std::move(*result);
      } else {
        context.runtime.exit_with_error(result.error());
      }
    });
  }

  std::unique_ptr<Monitor> monitor;

 private:
  TaskScope tasks_;
};

class TestCluster {
 public:
  explicit TestCluster(size_t monitor_count = 3, size_t host_count = 3, uint64_t seed = 1)
      : simulator(seed), config(simulator.get_cluster_config()) {
    config = make_cluster_config(monitor_count, 2, host_count);
  }

  // Replaces the way in which monitors are started.
  Callback<SimulatedProcess&> start_monitor;

  void format_monitors() {
    for (const NodeConfig& node : config.monitors) {
      SimulatedProcess& process = simulator.start_process(node.name);
      ASSERT_TRUE(simulator.run_task(Monitor::format(process.get_context())));
      process.kill_process();
    }
  }

  void start_cluster() {
    format_monitors();
    for (const std::string& name : list_node_names()) {
      start_node(name);
    }
    ASSERT_TRUE(wait_until([this] { return is_healthy(); }));
  }

  void start_node(const std::string& name, const HostMemberOptions& host_options = {}) {
    SimulatedProcess& process = simulator.start_process(name);
    Instance& instance = instances_[name] = {&process};
    if (name.starts_with("host")) {
      instance.host = &process.create_object<StubHost>(process, checker, host_options);
    } else if (name.starts_with("target")) {
      instance.target = &process.create_object<StubTarget>(process.get_context(), checker);
    } else if (start_monitor) {
      start_monitor(process);
    } else {
      instance.runner = &process.create_object<MonitorRunner>(process.get_context());
    }
  }

  // Starts the monitor on any machine, with a copy of the present configuration. An earlier process
  // of that name keeps running.
  void start_monitor_on(const std::string& name, const std::string& machine_name) {
    SimulatedProcess& process = get_machine(machine_name).start_process(name);
    const auto& file = process.create_object<ClusterConfig>(config);
    const NodeContext context = process.get_context();
    auto& runner = process.create_object<MonitorRunner>(
        NodeContext{context.runtime, context.loop, file,
                    *std::ranges::find(file.monitors, name, &NodeConfig::name), context.events});
    instances_[name] = {&process, &runner};
  }

  std::vector<std::string> list_node_names() const {
    std::vector<std::string> names;
    for (const auto* nodes : {&config.monitors, &config.targets, &config.hosts}) {
      for (const NodeConfig& node : *nodes) {
        names.push_back(node.name);
      }
    }
    return names;
  }

  SimulatedProcess& get_process(const std::string& name) { return *instances_.at(name).process; }
  SimulatedMachine& get_machine(const std::string& name) { return simulator.get_machine(name); }
  StubHost& get_host(const std::string& name) { return *instances_.at(name).host; }
  StubTarget& get_target(const std::string& name) { return *instances_.at(name).target; }
  const View& get_view() const { return *checker.get_newest_view(); }
  const HostEntry& get_entry(const std::string& name) const {
    return *std::ranges::find(get_view().hosts, name, &HostEntry::name);
  }

  // Returns null unless the monitor runs and has loaded its state.
  Monitor* find_monitor(const std::string& name) {
    const Instance& instance = instances_.at(name);
    return instance.process->is_alive() && instance.runner != nullptr
               ? instance.runner->monitor.get()
               : nullptr;
  }

  bool is_current(const std::string& name) {
    return find_monitor(name) != nullptr && find_monitor(name)->get_consensus().is_current();
  }

  // Returns the name of the leader of the highest term; empty if there is none.
  std::string find_leader() {
    std::pair<uint64_t, std::string> newest;
    for (const NodeConfig& node : config.monitors) {
      const Monitor* monitor = find_monitor(node.name);
      if (monitor != nullptr && monitor->get_consensus().can_propose()) {
        newest = std::max(newest, {monitor->get_consensus().get_term(), node.name});
      }
    }
    return newest.second;
  }

  // Every running host holds a lease, and every shard has a primary.
  bool is_healthy() {
    return checker.get_newest_view() &&
           std::ranges::all_of(instances_,
                               [](const auto& entry) {
                                 const Instance& instance = entry.second;
                                 return instance.host == nullptr || !instance.process->is_alive() ||
                                        instance.host->has_lease();
                               }) &&
           std::ranges::none_of(get_view().shards, [](const ShardEntry& shard) {
             return shard.primary_incarnation == Incarnation{};
           });
  }

  // Evaluates `predicate` every simulated millisecond.
  [[nodiscard]] bool wait_until(Function<bool()> predicate, Duration timeout = 30s) {
    for (const Duration deadline = simulator.get_time() + timeout; !predicate();) {
      if (simulator.get_time() >= deadline) {
        return false;
      }
      simulator.run_for(1ms);
    }
    return true;
  }

  void set_awaited_host(const std::string& name) {
    StubTarget& target = get_target("target-0");
    target.awaited_hosts = {*get_host(name).identity};
    target.send_reports();
  }

  ViewChecker checker;
  Simulator simulator;
  ClusterConfig& config;

 private:
  struct Instance {
    SimulatedProcess* process = nullptr;
    MonitorRunner* runner = nullptr;
    StubTarget* target = nullptr;
    StubHost* host = nullptr;
  };

  std::map<std::string, Instance> instances_;
};

}  // namespace fencevol
