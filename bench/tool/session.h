// One run from start to end: the disks, the prefill, the load, the saved state and the report.
#pragma once

#include "bench/tool/report.h"

namespace fencevol::bench {

// bench/main.cpp describes each field as a command-line option.
struct SessionOptions {
  std::string name;  // Of the workload or the scenario.
  std::filesystem::path directory;
  std::vector<std::string> socket_paths;
  std::vector<std::string> remote_socket_paths;  // resolve_options() appends them to the others.
  std::vector<uint32_t> lost_host_indexes;
  std::vector<uint32_t> pair_indexes;
  bool reads_steps = false;
  std::filesystem::path config_path;
  uint32_t host_count = 0;  // Zero: all.
  std::string disk_prefix;
  std::filesystem::path state_path;
  std::filesystem::path json_path;
  std::filesystem::path probe_directory;
  std::optional<uint64_t> seed;
  uint32_t thread_count = 0;  // Zero: chosen from the workload and the machine.
  Duration stall_timeout = 60s;
  Duration interval = 1s;
  Duration warmup = 5s;
  Duration duration = 60s;
  bool uses_plain_names = false;
  bool should_read_back = false;
  std::vector<std::string> verified_disk_names;
};

// Fills in what follows from `directory`, and what has no fixed default.
SessionOptions resolve_options(SessionOptions options, const Workload& workload);

class Session {
 public:
  // `options` are resolved. The names of `auxiliary_disks` are appended to the run's disk prefix.
  Session(SessionOptions options, const Workload& workload,
          std::vector<DiskState> auxiliary_disks = {});
  // Disconnects and detaches the disks.
  ~Session();

  const SessionOptions& get_options() const { return options_; }
  Fleet& get_fleet() { return *fleet_; }
  Recorder& get_recorder() { return *recorder_; }
  std::string get_disk_name(const std::string& suffix) const;

  // Opens and prefills the disks, runs `script`, and reports, also if `script` throws.
  void run_script(const std::function<void()>& script);

  // The steps of a script.
  void start_load_and_warm_up();
  void set_finding_prefix(std::string prefix) { finding_prefix_ = std::move(prefix); }
  void add_finding(const Finding& finding);
  void set_events(Json events) { report_["events"] = std::move(events); }
  // Stops the load, reads the disks back if that is requested, and saves their expected state.
  void finish_load();

 private:
  FleetState prepare_disks(std::vector<DiskState> auxiliary_disks);
  std::optional<FleetState> load_reusable_state(const std::string& cluster_id) const;
  Status detach_own_disks() const;
  void write_report(const std::string& error_message);

  SessionOptions options_;
  Workload workload_;
  std::optional<LocalCluster> cluster_;
  bool needs_prefill_ = false;
  std::string finding_prefix_;
  Json report_;
  std::unique_ptr<Fleet> fleet_;
  std::unique_ptr<Recorder> recorder_;
};

void run_workload(const SessionOptions& options, const Workload& workload);

// Reads back every block of the state file and compares it.
void verify_saved_state(const SessionOptions& options);

}  // namespace fencevol::bench
