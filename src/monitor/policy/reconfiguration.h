// The changes of the view that an operator requests. Like the policy, it does no I/O.
#pragma once

#include "monitor/policy/policy_round.h"

namespace fencevol {

// The values of a configuration file that the view holds.
struct DesiredConfig {
  static DesiredConfig make_from_config(const ClusterConfig& cluster);

  ClusterId cluster_id{};
  uint64_t volume_size = 0;
  uint32_t min_copies = 0;
  std::vector<MonitorEntry> monitors;
  std::vector<TargetEntry> targets;  // Only names and addresses count.
  std::vector<std::string> host_names;
  std::vector<NodeAddress> added_targets;
  uint32_t data_shard_count = 0;  // Of new pairs.
  std::vector<NodeAddress> spares;
  bool allows_monitor_removal = false;
};

// A file keeps listing a replaced target. Returns `desired` with the spare that `view` has instead.
DesiredConfig apply_replacements(const View& view, DesiredConfig desired);

// Starts the waits of move_proof.h.
void record_move(View& view, TargetId target);
void move_target(ViewDraft& draft, TargetId target, const std::string& address);
// Records that a monitor's current generation runs at `address`.
Decision decide_found_monitor(const View& view, MonitorId monitor, const std::string& address);
// For an operator's override of the waits of move_proof.h.
void skip_move_proof(ViewDraft& draft);

// These increment View::operator_revision, also if nothing else changes.

// Makes every change from `view` to `desired`, or none. `is_monitor_running` is indexed by
// MonitorId. A change that can cost saved writes needs `accepts_data_loss`.
Result<Decision> decide_reconfiguration(const View& view, const Evidence& evidence,
                                        const std::vector<bool>& is_monitor_running,
                                        const DesiredConfig& desired, bool accepts_data_loss);

// Makes only the changes of the monitors' addresses.
Result<Decision> decide_monitor_moves(const View& view, const std::vector<bool>& is_monitor_running,
                                      const DesiredConfig& desired);

Result<Decision> decide_drain(const View& view, const Evidence& evidence, TargetId target,
                              bool is_drained);

// The first step of `host fence`. A `stopped` host becomes `fenced`, under the same epoch.
Decision decide_client_revocation(const View& view, HostId host);

// Returns a description of each value in which `desired` differs from `view`, except the hosts.
std::vector<std::string> list_config_differences(const View& view, const DesiredConfig& desired);

}  // namespace fencevol
