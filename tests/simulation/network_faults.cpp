#include "simulation/faults.h"

namespace fencevol {
namespace {

using NodeSet = std::vector<ClusterNode*>;

std::string describe_nodes(const NodeSet& nodes) {
  std::string text;
  for (const ClusterNode* node : nodes) {
    text += (text.empty() ? "" : ",") + node->get_name();
  }
  return text;
}

NodeSet get_other_nodes(FaultContext& context, const NodeSet& excluded) {
  NodeSet nodes;
  for (ClusterNode& node : context.cluster.get_all_nodes()) {
    if (std::ranges::find(excluded, &node) == excluded.end()) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

// Returns one node of `role`, all of them, or a random subset.
NodeSet choose_nodes(FaultContext& context, Role role) {
  NodeSet nodes = context.cluster.get_nodes(role);
  ClusterNode* kept = context.random.draw_element(nodes);
  const double removal_probability = context.random.draw_one_of({0.0, 0.5, 1.0});
  std::erase_if(nodes, [&](const ClusterNode* node) {
    return node != kept && context.random.draw_chance(removal_probability);
  });
  return nodes;
}

void record_disruptions(FaultContext& context, const NodeSet& nodes, Duration duration) {
  for (const ClusterNode* node : nodes) {
    context.record_silence(*node, duration);
  }
}

// Episodes overlap, so a link is healed only when the last one that cut it ends.
void change_cut_counts(FaultContext& context, const NodeSet& sources, const NodeSet& destinations,
                       int change) {
  SimulatedNetwork& network = context.cluster.get_network();
  for (const ClusterNode* source : sources) {
    for (const ClusterNode* destination : destinations) {
      int& count =
          context.cut_counts[{source->machine.get_index(), destination->machine.get_index()}];
      count += change;
      if (count > 0) {
        network.cut_link(source->machine, destination->machine);
        continue;
      }
      // The connection timed out instead of recovering.
      if (source != destination && context.random.draw_chance(0.1)) {
        network.reset_connections(source->machine, destination->machine);
      }
      network.heal_link(source->machine, destination->machine);
    }
  }
}

Task<> cut_links(FaultContext& context, NodeSet first, NodeSet second, bool is_one_way,
                 Duration duration) {
  context.record_fault(is_one_way ? "one_way_cut" : "cut",
                       fmt::format("{} to {} for {} s", describe_nodes(first),
                                   describe_nodes(second), format_time(duration)));
  change_cut_counts(context, first, second, 1);
  change_cut_counts(context, is_one_way ? NodeSet{} : second, first, 1);
  co_await context.sleep_until_burst(duration);
  change_cut_counts(context, first, second, -1);
  change_cut_counts(context, is_one_way ? NodeSet{} : second, first, -1);
}

Task<> cut_in_random_direction(FaultContext& context, NodeSet first, NodeSet second,
                               Duration duration) {
  if (context.random.draw_chance(0.5)) {
    first.swap(second);
  }
  return cut_links(context, std::move(first), std::move(second), context.random.draw_chance(0.35),
                   duration);
}

Task<> cut_with_disruption(FaultContext& context, NodeSet first, NodeSet second) {
  const Duration duration = context.draw_fault_duration();
  record_disruptions(context, first, duration);
  record_disruptions(context, second, duration);
  return cut_in_random_direction(context, std::move(first), std::move(second), duration);
}

}  // namespace

Task<> partition_randomly(FaultContext& context) {
  NodeSet side = get_other_nodes(context, {});
  std::erase_if(side, [&](const ClusterNode*) { return context.random.draw_chance(0.6); });
  return cut_with_disruption(context, side, get_other_nodes(context, side));
}

Task<> cut_links_by_role(FaultContext& context) {
  const auto [first_role, second_role] =
      context.random.draw_one_of<std::pair<Role, Role>>({{Role::target, Role::target},
                                                         {Role::host, Role::target},
                                                         {Role::host, Role::target},
                                                         {Role::host, Role::monitor},
                                                         {Role::target, Role::monitor},
                                                         {Role::monitor, Role::monitor}});
  NodeSet first = choose_nodes(context, first_role);
  return cut_with_disruption(context, std::move(first),
                             first_role == second_role ? context.cluster.get_nodes(second_role)
                                                       : choose_nodes(context, second_role));
}

Task<> isolate_node(FaultContext& context) {
  const Role role = context.random.draw_one_of({Role::monitor, Role::target, Role::host});
  const NodeSet nodes{context.random.draw_element(context.cluster.get_nodes(role))};
  const Duration duration = context.draw_fault_duration();
  record_disruptions(context, nodes, duration);
  return cut_in_random_direction(context, nodes, get_other_nodes(context, nodes), duration);
}

Task<> stall_target_links(FaultContext& context) {
  const NodeSet nodes{&context.draw_node()};
  return cut_with_disruption(context, nodes, choose_nodes(context, Role::target));
}

Task<> isolate_all_hosts(FaultContext& context) {
  const NodeSet& hosts = context.cluster.get_nodes(Role::host);
  return cut_links(context, hosts, get_other_nodes(context, hosts), false,
                   context.random.draw_duration(500ms, 8s));
}

// On a stream, packet loss shows as delay with a large variance.
Task<> slow_down_links(FaultContext& context) {
  Random& random = context.random;
  ClusterNode& node = context.draw_node();
  const NodeSet peers =
      choose_nodes(context, random.draw_one_of({Role::monitor, Role::target, Role::target}));
  const LinkConditions conditions{
      .max_latency = random.draw_one_of<Duration>({1ms, 10ms, 100ms, 600ms}),
      .bytes_per_second = random.draw_one_of<uint64_t>({0, 2 * mebibyte, 20 * mebibyte})};
  const Duration duration = context.draw_fault_duration();
  context.record_fault(
      "slow_links",
      fmt::format("{} to {} with max_latency={} ms bytes_per_second={} for {} s", node.get_name(),
                  describe_nodes(peers), conditions.max_latency / 1ms, conditions.bytes_per_second,
                  format_time(duration)));
  if (conditions.max_latency > 100ms) {
    context.record_silence(node, duration + conditions.max_latency);
  }
  const auto set_conditions = [&](const LinkConditions& value) {
    for (const ClusterNode* peer : peers) {
      context.cluster.get_network().get_link(node.machine, peer->machine).conditions = value;
      context.cluster.get_network().get_link(peer->machine, node.machine).conditions = value;
    }
  };
  set_conditions(conditions);
  co_await context.sleep_until_burst(duration);
  set_conditions({});
}

Task<> reset_connections(FaultContext& context) {
  ClusterNode& node = context.draw_node();
  for (size_t count = context.random.draw_between(1, 3); count > 0; --count) {
    const double probability = context.random.draw_one_of({0.2, 1.0});
    context.record_fault("reset",
                         fmt::format("{} with probability {}", node.get_name(), probability));
    for (const ClusterNode* peer : get_other_nodes(context, {&node})) {
      context.cluster.get_network().reset_connections(node.machine, peer->machine, probability);
    }
    co_await context.sleep_until_burst(context.random.draw_duration(100us, 100ms));
  }
}

// Each session is long enough for the largest message, so this justifies no fence. The exception is
// a link that another fault has slowed until a session ends within its first two round trips.
Task<> reset_host_sessions_repeatedly(FaultContext& context) {
  const NodeSet hosts = choose_nodes(context, Role::host);
  const NodeSet targets = choose_nodes(context, Role::target);
  const Duration interval = context.random.draw_duration(15ms, 500ms);
  const Duration duration = context.draw_fault_duration();
  context.record_fault("repeated_resets",
                       fmt::format("{} to {} every {} ms for {} s", describe_nodes(hosts),
                                   describe_nodes(targets), interval / 1ms, format_time(duration)));
  for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
    for (const ClusterNode* host : hosts) {
      for (const ClusterNode* target : targets) {
        SimulatedNetwork& network = context.cluster.get_network();
        network.reset_connections(host->machine, target->machine);
        const LinkConditions& link = network.get_link(host->machine, target->machine).conditions;
        if (interval < 2 * (link.min_latency + link.max_latency)) {
          context.record_silence(*host, interval);
        }
      }
    }
    if (context.random.draw_chance(std::chrono::duration<double>(interval).count())) {
      context.workload.start_burst(context.random.draw_between(20, 120));
    }
    co_await context.cluster.sleep(interval);
  }
}

}  // namespace fencevol
