// Faults that are injected into a local cluster under fleet load. Each scenario asserts its
// precondition and the promises concerned, and reports its stalls beside their targets.
#pragma once

#include <set>

#include "bench/scenarios/event_timeline.h"
#include "bench/tool/session.h"

namespace fencevol::bench {

// bench/main.cpp describes each field as a command-line option.
struct ScenarioOptions {
  uint64_t store_size = 16 * gibibyte;
  std::vector<std::string> settings;
  uint32_t lock_count = 200'000;
  uint32_t transaction_count = 10'000;
  uint64_t dirty_size = 2 * gibibyte;
  Duration pause_length = 30s;
  uint64_t backlog_size = gibibyte;
  Duration outage_length = 5s;
  Duration timeout = 120s;
  std::vector<std::string> fault_names;  // Empty: all.
};

// What a scenario's script works with. Every wait throws CheckError after `timeout`.
class ScenarioRun {
 public:
  using StatusCondition = std::function<bool(const Json& status)>;

  ScenarioRun(Session& session, const LocalCluster& cluster, const Workload& workload,
              const ScenarioOptions& options);
  // Resumes the nodes that are still paused.
  ~ScenarioRun();

  // Warms up, then measures and returns the phase "baseline".
  Phase measure_baseline();
  // Measures the phase "recovered", reads everything back and runs `fencevol check`.
  void verify_recovery();

  // Returns the status that satisfies `condition`.
  Json wait_for_status(const std::string& description, const StatusCondition& condition);
  void wait_for_full_replication();
  // Throws CheckError if a host outside `lost_host_names` has changed its epoch since the start.
  void assert_hosts_unfenced(const std::set<std::string>& lost_host_names = {}) const;

  // Each records an action. The first two return its time on the timeline.
  Duration kill_node(const std::string& node_name);  // Returns once the process has exited.
  Duration pause_node(const std::string& node_name);
  void resume_node(const std::string& node_name);
  void start_node(const std::string& node_name, const std::vector<std::string>& environment = {});

  // `index` counts the scenario's auxiliary disks.
  Fleet::PendingCount start_batch(uint32_t index, std::vector<Operation> operations,
                                  uint32_t depth);

  Session& session;
  Fleet& fleet;
  Recorder& recorder;
  const LocalCluster& cluster;
  const ScenarioOptions& options;
  const Json initial_status;
  EventTimeline events;

 private:
  pid_t send_signal(const std::string& node_name, int signal_number);

  uint32_t first_auxiliary_index_;
  std::set<pid_t> paused_pids_;
};

// What a scenario needs before it starts.
struct ScenarioPlan {
  std::vector<std::string> settings;  // Arguments of `fencevol cluster up --set`.
  std::vector<DiskState> auxiliary_disks;
};

struct ScenarioDefinition {
  const char* name;
  const char* description;
  ScenarioPlan (*make_plan)(const ScenarioOptions& options, uint32_t host_count);
  void (*run_script)(ScenarioRun& run);
  const char* workload_name = "fleet";
};

const std::vector<ScenarioDefinition>& get_scenarios();

void run_scenario(const ScenarioDefinition& definition, SessionOptions session_options,
                  const Workload& workload, const ScenarioOptions& options);

double compute_saved_write_p99_ms(const Phase& phase);

// Returns the element of `status[list_name]` with the name `node_name`.
const Json& get_node_status(const Json& status, const char* list_name,
                            const std::string& node_name);

// Returns `count` requests of `size` bytes each, `stride` bytes apart, from `offset` on.
std::vector<Operation> make_strided_operations(Command command, uint64_t offset, uint64_t count,
                                               uint64_t size, uint64_t stride);

}  // namespace fencevol::bench
