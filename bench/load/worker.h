// One load thread: some of the clients, and the arrival processes that drive them.
#pragma once

#include <deque>
#include <set>

#include "bench/load/client.h"
#include "bench/load/fleet_state.h"

namespace fencevol::bench {

struct PrivateDisk {
  PrivateDisk(ClientContext& context, const WeightedSampler& region_sampler,
              const FleetState& state, uint32_t disk_index);

  uint32_t index;
  PrivateDiskModel model;
  std::unique_ptr<PrivateAccessPattern> pattern;  // Null on an auxiliary disk.
  Client client;
};

struct SharedDiskClient {
  SharedDiskClient(ClientContext& context, SharedHistory& history, const FleetState& state,
                   uint32_t client_index);

  uint32_t index;
  SharedDiskModel model;
  SharedAccessPattern pattern;
  Client client;
};

// Constructed and used on the thread of `context.loop`.
class Worker {
 public:
  // A request that is unanswered after `stall_timeout` is a failure.
  Worker(ClientContext context, Duration stall_timeout);

  ClientContext& get_context() { return context_; }
  std::deque<PrivateDisk>& get_private_disks() { return private_disks_; }
  std::deque<SharedDiskClient>& get_shared_clients() { return shared_clients_; }
  std::vector<Client*> list_clients();

  // The workload's rates are divided in proportion to the disks and to `shared_client_count`, the
  // number of shared clients of all workers. The time of an evacuation counts from `warmup`.
  void start_load(TimePoint start_time, uint32_t shared_client_count, Duration warmup);
  void stop_load();
  void set_rate_factor(double factor) { rate_factor_ = factor; }

  // No migration goes to `host_index` from now on.
  void exclude_host(uint32_t host_index) { excluded_hosts_.insert(host_index); }
  // Returns a random host other than `current_host`, if there is one. It is on another machine
  // if possible.
  std::optional<uint32_t> draw_destination(uint32_t current_host);

  // Returns what was measured since the previous call.
  Statistics take_statistics();

 private:
  enum ArrivalKind : uint8_t { private_access, shared_access, first_write, migration, kind_count };

  void prepare_arrivals(uint32_t shared_client_count);
  void process_arrivals();
  void start_arrival(ArrivalKind kind, TimePoint scheduled_time);
  Duration draw_arrival_gap(TimePoint time);
  void migrate_next_disk(PrivateDisk& drawn_disk);
  void migrate_disk(PrivateDisk& disk, LatencyClass pause_class);
  void evacuate_host();
  void check_for_stalls();

  ClientContext context_;
  Duration stall_timeout_;
  std::deque<PrivateDisk> private_disks_;
  std::deque<SharedDiskClient> shared_clients_;
  std::set<uint32_t> excluded_hosts_;

  // The sum of independent Poisson processes is one Poisson process.
  WeightedSampler kind_sampler_;
  WeightedSampler disk_sampler_;
  size_t loaded_disk_count_ = 0;  // The first of `private_disks_`.
  double overwrite_fraction_ = 0;
  double rate_factor_ = 1;
  PrivateDisk* last_migrated_disk_ = nullptr;
  TimePoint next_arrival_time_;

  std::unique_ptr<Timer> arrival_timer_;
  std::unique_ptr<Timer> evacuation_timer_;
  std::unique_ptr<Timer> stall_timer_;
};

}  // namespace fencevol::bench
