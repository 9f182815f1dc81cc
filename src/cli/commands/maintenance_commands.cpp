#include "cli/commands/maintenance_commands.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/config_loader.h"
#include "cli/pair_set.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

struct NodeEvent {
  std::string node_name;
  Event event;
};

// Adds the decisions that no running monitor has recorded: their leader has stopped or restarted,
// or lost its term before the commit. A recorded event is preferred; it has the time of the commit.
void add_stored_events(const View& view, PairIndex pair, std::vector<NodeEvent>& events) {
  using Key = std::tuple<std::string, std::string, std::string, std::string>;
  std::map<Key, size_t> recorded_counts;
  for (const auto& [node_name, event] : events) {
    if (event.pair == pair) {
      ++recorded_counts[{node_name, event.kind, event.subject, event.detail}];
    }
  }
  for (auto stored = view.events.rbegin(); stored != view.events.rend(); ++stored) {
    size_t& count =
        recorded_counts[{stored->leader_name, stored->kind, stored->subject, stored->detail}];
    if (count != 0) {
      --count;
    } else {
      events.push_back({stored->leader_name,
                        {stored->wall_time, stored->kind, stored->subject, stored->detail, pair}});
    }
  }
}

Task<Result<std::vector<NodeEvent>>> fetch_all_events(const PairSet& pairs) {
  const AdminContext context = pairs.get_cluster_context();
  std::vector<NodeEvent> events;
  std::vector<std::string> silent_nodes;
  Status first_failure;
  const auto statuses = co_await pairs.call_each_pair<ClusterStatus>(
      [](AdminContext pair) { return fetch_cluster_status(pair.loop, pair.cluster); });
  for (const NodeRole role : node_roles) {
    const std::vector<NodeConfig>& nodes = get_nodes(context.cluster, role);
    const auto responses =
        co_await call_each_node<std::vector<Event>>(nodes, [&](const NodeConfig& node) {
          return fetch_node_events(context.get_node_loop(node), role, node.address);
        });
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (!responses[index]) {
        silent_nodes.push_back(nodes[index].name);
        first_failure = first_failure ? forward_error(responses[index]) : first_failure;
        continue;
      }
      for (const Event& event : *responses[index]) {
        events.push_back({nodes[index].name, event});
      }
    }
  }
  if (silent_nodes.size() == list_nodes(context.cluster).size()) {
    co_return forward_error(add_error_context("no node answered", first_failure));
  }
  if (!silent_nodes.empty()) {
    print_note(fmt::format("no events from {}", fmt::join(silent_nodes, ", ")));
  }
  for (uint32_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index] && statuses[index]->has_quorum) {
      add_stored_events(statuses[index]->view, PairIndex{index}, events);
    }
  }
  std::ranges::sort(events, {}, [](const NodeEvent& entry) { return entry.event.wall_time; });
  co_return events;
}

std::string format_wall_time(Duration wall_time) {
  return fmt::format("{:%F %T}.{:06}", fmt::localtime(static_cast<std::time_t>(wall_time / 1s)),
                     wall_time % 1s / 1us);
}

}  // namespace

Task<Status> print_events(AdminContext context, OutputFormat format) {
  const PairSet pairs = co_await discover_targets(context);
  const Result<std::vector<NodeEvent>> events = co_await fetch_all_events(pairs);
  if (!events) {
    co_return forward_error(events);
  }
  Json entries = Json::array();
  Table table{{"TIME", "NODE", "KIND", "SUBJECT", "DETAIL"}};
  for (const auto& [node_name, event] : *events) {
    entries.push_back({{"wall_time_ns", event.wall_time.count()},
                       {"node", node_name},
                       {"kind", event.kind},
                       {"subject", event.subject},
                       {"detail", event.detail},
                       {"pair", event.pair}});
    table.push_back({format_wall_time(event.wall_time), node_name, event.kind, event.subject,
                     pairs.label_text(to_integer(event.pair), event.detail)});
  }
  format == OutputFormat::json ? print_json(entries) : print_table(table);
  co_return {};
}

}  // namespace fencevol
