#include "cli/maintenance_commands.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/config_loader.h"
#include "cli/disk_commands.h"
#include "node/monitor_admin.h"

namespace fencevol {
namespace {

// A shard that moves between the targets during a comparison can be missed by both.
constexpr int max_comparison_attempt_count = 5;
constexpr Duration journal_check_timeout = 1min;

struct NodeEvent {
  std::string node_name;
  Event event;
};

using Comparisons = std::map<ShardId, ReplicaComparison>;

Task<Comparisons> compare_replicas(AdminContext context, size_t shard_count, Duration timeout) {
  Comparisons comparisons;
  for (uint32_t index = 0; index < shard_count; ++index) {
    comparisons[ShardId{index}] = {.outcome = ComparisonOutcome::unavailable,
                                   .detail = "no primary answered"};
  }
  const auto is_unavailable = [](const auto& entry) {
    return entry.second.outcome == ComparisonOutcome::unavailable;
  };
  for (int attempt = 0;
       attempt < max_comparison_attempt_count && std::ranges::any_of(comparisons, is_unavailable);
       ++attempt) {
    co_await sleep_for(context.loop, attempt * 100ms);
    const auto responses = co_await call_each_target<CompareReplicasResponse>(
        context, CompareReplicasRequest{}, timeout);
    for (const auto& response : responses) {
      for (const ReplicaComparison& shard : response.value_or(CompareReplicasResponse{}).shards) {
        const auto known = comparisons.find(shard.shard);
        if (known != comparisons.end() &&
            (is_unavailable(*known) || shard.outcome == ComparisonOutcome::different)) {
          known->second = shard;
        }
      }
    }
    if (!std::ranges::all_of(responses, &Result<CompareReplicasResponse>::has_value)) {
      break;
    }
  }
  co_return comparisons;
}

// The shard may move to the other target meanwhile, so each attempt asks both.
Task<Result<CheckJournalResponse>> check_journal(AdminContext context, TargetId primary,
                                                 HostIdentity host, Duration timeout) {
  const std::vector<NodeConfig>& targets = context.cluster.targets;
  for (size_t attempt = 0;; ++attempt) {
    const std::string& address = targets[(to_integer(primary) + attempt) % targets.size()].address;
    Result<CheckJournalResponse> response = co_await call_target<CheckJournalResponse>(
        context.loop, address, CheckJournalRequest{host}, timeout);
    if (response || response.error().code != ErrorCode::unavailable ||
        attempt == max_comparison_attempt_count) {
      co_return response;
    }
    co_await sleep_for(context.loop, attempt * 100ms);
  }
}

Task<> check_journals(AdminContext context, const View& view, Duration timeout,
                      std::vector<std::string>& problems) {
  size_t valid_count = 0;
  uint64_t transaction_count = 0;
  for (uint32_t index = 0; index < view.hosts.size(); ++index) {
    const HostEntry& host = view.hosts[index];
    const Result<CheckJournalResponse> response = co_await check_journal(
        context, view.get_shard(metadata_shard).primary, {HostId{index}, host.epoch}, timeout);
    if (response) {
      ++valid_count;
      transaction_count += response->transaction_count;
    } else if (response.error().code == ErrorCode::corruption) {
      problems.push_back(fmt::format("the journal of {} cannot be replayed: {}", host.name,
                                     response.error().message));
    } else {
      problems.push_back("the journals were not checked: " + response.error().message);
      break;
    }
  }
  fmt::print("journals: {} of {} are valid, with {} pending transactions\n", valid_count,
             view.hosts.size(), transaction_count);
}

Status report_problems(const char* command, const std::vector<std::string>& problems) {
  if (problems.empty()) {
    return {};
  }
  return make_error(ErrorCode::corruption, "{} found problems:\n  {}", command,
                    fmt::join(problems, "\n  "));
}

Task<Result<std::vector<Event>>> fetch_node_events(EventLoop& loop, NodeRole role,
                                                   std::string address) {
  if (role == NodeRole::host) {
    co_return co_await call_host(loop, address, HostEventsRequest{}, query_timeout);
  }
  if (role == NodeRole::target) {
    const auto response = co_await call_target<TargetEventsResponse>(
        loop, address, TargetEventsRequest{}, query_timeout);
    co_return response.map(&TargetEventsResponse::events);
  }
  const auto response = co_await call_remote<MonitorResponse>(
      loop, Endpoint{address, admin_channel}, MonitorRequest(GetMonitorEvents{}), query_timeout);
  if (!response) {
    co_return forward_error(response);
  }
  if (const auto* events = std::get_if<std::vector<Event>>(&*response)) {
    co_return *events;
  }
  co_return make_error(ErrorCode::protocol_violation, "{} did not answer with events", address);
}

// Adds the decisions that no running monitor has recorded: their leader has stopped or restarted,
// or lost its term before the commit. A recorded event is preferred; it has the time of the commit.
void add_stored_events(const View& view, std::vector<NodeEvent>& events) {
  using Key = std::tuple<std::string, std::string, std::string, std::string>;
  std::map<Key, size_t> recorded_counts;
  for (const auto& [node_name, event] : events) {
    ++recorded_counts[{node_name, event.kind, event.subject, event.detail}];
  }
  for (auto stored = view.events.rbegin(); stored != view.events.rend(); ++stored) {
    size_t& count =
        recorded_counts[{stored->leader_name, stored->kind, stored->subject, stored->detail}];
    if (count != 0) {
      --count;
    } else {
      events.push_back({stored->leader_name,
                        {stored->wall_time, stored->kind, stored->subject, stored->detail}});
    }
  }
}

Task<Result<std::vector<NodeEvent>>> fetch_all_events(AdminContext context) {
  std::vector<NodeEvent> events;
  std::vector<std::string> silent_nodes;
  Status first_failure;
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  for (const NodeRole role : node_roles) {
    const std::vector<NodeConfig>& nodes = get_nodes(context.cluster, role);
    const auto responses =
        co_await call_each_node<std::vector<Event>>(nodes, [&](const NodeConfig& node) {
          return fetch_node_events(context.loop, role, node.address);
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
  if (status && status->has_quorum) {
    add_stored_events(status->view, events);
  }
  std::ranges::sort(events, {}, [](const NodeEvent& entry) { return entry.event.wall_time; });
  co_return events;
}

std::string format_wall_time(Duration wall_time) {
  return fmt::format("{:%F %T}.{:06}", fmt::localtime(static_cast<std::time_t>(wall_time / 1s)),
                     wall_time % 1s / 1us);
}

}  // namespace

Task<Status> check_cluster(AdminContext context, Duration timeout) {
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  if (!status) {
    co_return forward_error(status);
  }
  if (!status->has_quorum) {
    co_return make_error(ErrorCode::unavailable, "the monitors have no quorum");
  }
  std::vector<std::string> problems;
  if (const Status checked = co_await check_metadata(context, timeout, problems); !checked) {
    problems.push_back("the metadata was not checked: " + checked.error().message);
  }
  co_await check_journals(context, status->view, std::min(timeout, journal_check_timeout),
                          problems);
  const Comparisons comparisons =
      co_await compare_replicas(context, status->view.shards.size(), timeout);
  size_t equal_count = 0;
  for (const auto& [shard, comparison] : comparisons) {
    if (comparison.outcome == ComparisonOutcome::equal) {
      ++equal_count;
    } else {
      problems.push_back(fmt::format(
          "the replicas of shard {} {}: {}", shard,
          comparison.outcome == ComparisonOutcome::different ? "differ" : "were not compared",
          comparison.detail));
    }
  }
  fmt::print("replicas: {} of {} shards are equal\n", equal_count, comparisons.size());
  co_return report_problems("check", problems);
}

Task<Status> scrub_targets(AdminContext context, Duration timeout) {
  const auto responses = co_await call_each_target<ScrubResponse>(context, ScrubRequest{}, timeout);
  Table table{{"TARGET", "SHARD", "VERIFIED BLOCKS", "REPAIRED", "UNREPAIRED"}};
  std::vector<std::string> problems;
  for (size_t index = 0; index < responses.size(); ++index) {
    const std::string& name = context.cluster.targets[index].name;
    if (!responses[index]) {
      problems.push_back(fmt::format("{}: {}", name, responses[index].error().message));
      continue;
    }
    for (const ScrubReport& report : responses[index]->shards) {
      table.push_back({name, fmt::to_string(to_integer(report.shard)),
                       fmt::to_string(report.verified_block_count),
                       fmt::to_string(report.repaired_block_count),
                       fmt::to_string(report.unrepaired_block_count)});
      if (!report.is_complete) {
        problems.push_back(fmt::format("{}: shard {} is not in sync", name, report.shard));
      }
      if (report.unrepaired_block_count != 0) {
        problems.push_back(fmt::format("{}: shard {} has {} corrupt blocks without a copy", name,
                                       report.shard, report.unrepaired_block_count));
      }
    }
  }
  print_table(table);
  co_return report_problems("scrub", problems);
}

Task<Status> print_events(AdminContext context, OutputFormat format) {
  const Result<std::vector<NodeEvent>> events = co_await fetch_all_events(context);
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
                       {"detail", event.detail}});
    table.push_back(
        {format_wall_time(event.wall_time), node_name, event.kind, event.subject, event.detail});
  }
  format == OutputFormat::json ? print_json(entries) : print_table(table);
  co_return {};
}

Task<Status> fence_host_by_name(AdminContext context, std::string name, Duration timeout) {
  const Result<HostEpoch> epoch = co_await fence_host(context.loop, context.cluster, name, timeout);
  co_return epoch.map(
      [&name](HostEpoch value) { fmt::print("{} is fenced; its epoch is now {}\n", name, value); });
}

Task<Status> force_node(AdminContext context, std::string name) {
  const Result<NodeReference> node = find_node(context.cluster, name);
  if (!node) {
    co_return forward_error(node);
  }
  if (node->role == NodeRole::host) {
    co_return make_error(ErrorCode::invalid_argument,
                         "{} is a host; only a monitor or a target can be forced", name);
  }
  if (node->role == NodeRole::monitor) {
    const Status status = co_await force_monitor(context.loop, context.cluster, name);
    co_return status.map([&name] { fmt::print("{} accepts its state as current\n", name); });
  }
  const auto shards = co_await force_primary(context.loop, context.cluster, name);
  co_return shards.map([&name](const std::vector<ShardId>& forced_shards) {
    for (const ShardId shard : forced_shards) {
      fmt::print("{} is the primary and the only in-sync target of shard {}\n", name, shard);
    }
  });
}

}  // namespace fencevol
