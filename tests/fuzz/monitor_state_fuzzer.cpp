// Damages the state file of a monitor, behind its checksum. The monitor must refuse the file, or
// run and answer.
#include "cluster/node.h"
#include "fuzz/file_samples.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

constexpr const char* monitor_name = "monitor-0";

struct Sample {
  DiskSnapshot disk;
  BlockSamples pages;
};

FileImage& get_state_file(Simulator& simulator) {
  return simulator.get_machine(monitor_name)
      .get_disk()
      .get_file(simulator.get_cluster_config().monitors[0].data_directory + "/monitor.state");
}

// The host joins, so that the view has an entry of each kind.
void run_nodes(Simulator& simulator) {
  SimulatedProcess& monitor = simulator.start_process(monitor_name);
  monitor.adopt_object(start_monitor_node(monitor.get_context()));
  SimulatedProcess& host = simulator.start_process("host-0");
  host.adopt_object(start_host_node(host.get_context()));
  simulator.run_for(2500ms);
}

Sample create_sample() {
  Simulator simulator;
  simulator.get_cluster_config() = make_cluster_config(1, 2, 1);
  SimulatedProcess& process = simulator.start_process(monitor_name);
  FENCEVOL_CHECK(simulator.run_task(format_monitor_node(process.get_context())));
  process.kill_process();
  run_nodes(simulator);
  return {simulator.get_machine(monitor_name).get_disk().take_snapshot(),
          read_pages(get_state_file(simulator))};
}

}  // namespace

void run_fuzz_case(FuzzedDataProvider& input) {
  static const Sample sample = create_sample();
  Simulator simulator;
  simulator.get_cluster_config() = make_cluster_config(1, 2, 1);
  simulator.get_machine(monitor_name).get_disk().restore_snapshot(sample.disk);
  const BlockSamples patched = patch_blocks(sample.pages, input);
  write_pages(get_state_file(simulator), patched);
  run_nodes(simulator);
  const auto status = simulator.run_task(fetch_cluster_status(
      simulator.start_process("operator").get_main_loop(), simulator.get_cluster_config(), 100ms));
  FENCEVOL_CHECK(!patched.empty() || (status && status->has_quorum && status->hosts.size() == 1));
}

}  // namespace fencevol
