// Samples a running fleet: prints progress, and keeps a timeline and the totals of each phase.
#pragma once

#include <condition_variable>
#include <thread>

#include "bench/load/fleet.h"
#include "bench/tool/cluster.h"

namespace fencevol::bench {

struct RoleUsage {
  double cpu_cores = 0;
  uint64_t max_resident_bytes = 0;  // Of one process, at the end of the phase.
};

struct Phase {
  std::string name;
  bool is_reported = false;
  Duration length{};
  Duration drain_length{};  // The part of `length` after the load stopped.
  Statistics statistics;
  std::map<std::string, RoleUsage> usage;  // "host", "target", "monitor" and "generator".
};

class Recorder {
 public:
  // `cluster` is null if the servers are not a local cluster.
  Recorder(Fleet& fleet, const LocalCluster* cluster, Duration interval);
  ~Recorder();

  // Ends the current phase, if there is one. Only reported phases appear in the result.
  void begin_phase(std::string name, bool is_reported);
  // Returns the phase that it ends.
  Phase end_phase();
  // Stops the load and waits, within the current phase, for the unfinished operations.
  void drain_load();

  std::vector<Phase> get_reported_phases();
  Json get_timeline();
  // The present time on the timeline.
  Duration get_elapsed_time() const { return fleet_.get_time() - start_time_; }

 private:
  using UsageByProcess = std::map<std::pair<std::string, pid_t>, ProcessUsage>;

  void run_sampler();
  // Requires `mutex_`.
  void record_interval();
  UsageByProcess read_usage() const;

  Fleet& fleet_;
  const LocalCluster* cluster_;
  Duration interval_;
  TimePoint start_time_;

  std::mutex mutex_;
  std::condition_variable stop_condition_;
  bool is_stopping_ = false;
  std::optional<Phase> phase_;
  TimePoint interval_start_time_;
  UsageByProcess usage_at_phase_start_;
  std::vector<Phase> reported_phases_;
  Json timeline_ = Json::array();
  std::thread sampler_;
};

}  // namespace fencevol::bench
