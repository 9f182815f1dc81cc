#include "simulation/faults.h"

#include "base/log.h"

namespace fencevol {

Duration FaultContext::draw_fault_duration() {
  const uint64_t percentile = random.draw_index(100);
  return percentile < 20   ? random.draw_duration(1us, 30ms)
         : percentile < 70 ? random.draw_duration(300ms, 2500ms)
         : percentile < 97 ? random.draw_duration(1500ms, 6s)
                           : random.draw_duration(6s, 18s);
}

Task<> FaultContext::sleep_until_burst(Duration duration) {
  const Duration lead_time = std::min(duration, random.draw_duration(0ms, 4ms));
  co_await cluster.sleep(duration - lead_time);
  workload.start_burst(random.draw_between(20, 120));
  co_await cluster.sleep(lead_time);
}

void FaultContext::record_fault(const std::string& kind, const std::string& detail) {
  log_warning("fault {}: {}", kind, detail);
  fault_log.push_back(fmt::format("{} {}: {}", format_time(cluster.get_time()), kind, detail));
  ++fault_counts["fault." + kind];
}

void FaultContext::record_disruption(const ClusterNode& node, Duration duration) {
  if (node.role == Role::host) {
    cluster.get_history().hosts[node.index].disruptions.push_back(
        {cluster.get_time(), cluster.get_time() + duration});
  }
}

void FaultContext::record_silence(const ClusterNode& node, Duration duration) {
  if (node.role == Role::host) {
    cluster.get_history().hosts[node.index].silences.push_back(
        {cluster.get_time(), cluster.get_time() + duration});
  }
}

ClusterNode* FaultContext::claim_node(Role role, std::optional<size_t> index) {
  std::vector<ClusterNode*> candidates = cluster.get_nodes(role);
  std::erase_if(candidates, [&](const ClusterNode* node) {
    return !node->is_running() || claimed_machines_.contains(node->machine.get_index()) ||
           (index && node->index != *index);
  });
  if (candidates.empty()) {
    return nullptr;
  }
  ClusterNode* node = random.draw_element(candidates);
  claimed_machines_.insert(node->machine.get_index());
  return node;
}

ClusterNode& FaultContext::draw_node() {
  return next_node != nullptr ? *std::exchange(next_node, nullptr)
                              : random.draw_element(cluster.get_all_nodes());
}

ClusterNode* FaultContext::claim_any_node() {
  if (ClusterNode* node = std::exchange(next_node, nullptr)) {
    return node->is_running() && claimed_machines_.insert(node->machine.get_index()).second
               ? node
               : nullptr;
  }
  return claim_node(
      random.draw_one_of({Role::monitor, Role::target, Role::target, Role::host, Role::host}));
}

void FaultContext::release_node(ClusterNode& node) {
  claimed_machines_.erase(node.machine.get_index());
  cluster.start_node(node);
}

}  // namespace fencevol
