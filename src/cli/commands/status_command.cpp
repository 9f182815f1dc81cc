#include "cli/commands/status_command.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/config_loader.h"
#include "base/units.h"
#include "cli/pair_set.h"
#include "monitor/cluster_health.h"
#include "monitor/monitor_admin.h"
#include "monitor/upgrade.h"
#include "protocol/stamp_table.h"

namespace fencevol {
namespace {

constexpr uint64_t min_warning_percentage = 90;  // Of a store's data capacity.

Json convert_position(const LogPosition& position) {
  return {{"epoch", position.epoch}, {"lsn", position.lsn}};
}

Json list_host_names(const View& view, const std::vector<HostIdentity>& hosts) {
  Json names = Json::array();
  for (const HostIdentity& identity : hosts) {
    if (const HostEntry* host = view.find_host(identity.host)) {
      names.push_back(host->name);
    }
  }
  return names;
}

Json convert_shard_report(const View& view, const ShardReport& report) {
  return {{"shard", report.shard},
          {"role", get_role_name(report.role)},
          {"waiting_reason", report.waiting_reason},
          {"last_position", convert_position(report.last_position)},
          {"committed_position", convert_position(report.committed_position)},
          {"commit_stall_ms", report.commit_stall / 1ms},
          {"disk_stall_ms", report.disk_stall / 1ms},
          {"uncommitted_bytes", report.uncommitted_bytes},
          {"live_bytes", report.live_bytes},
          {"resync_copied_bytes", report.resync_copied_bytes},
          {"resync_remaining_bytes", report.resync_remaining_bytes},
          {"awaited_hosts", list_host_names(view, report.fencing.awaited_hosts)},
          {"unresponsive_hosts", list_host_names(view, report.fencing.unresponsive_hosts)}};
}

struct StoreUsage {
  uint64_t data_bytes = 0;      // Without the metadata shard, which has a reserve of its own.
  uint64_t capacity_bytes = 0;  // Zero if the target has reported none.
};

StoreUsage get_store_usage(const TargetStatus& target) {
  StoreUsage usage;
  for (const ShardReport& report : target.shards) {
    usage.data_bytes += report.shard == metadata_shard ? 0 : report.live_bytes;
    usage.capacity_bytes = std::max(usage.capacity_bytes, report.data_capacity_bytes);
  }
  usage.capacity_bytes =
      subtract_stamp_blocks(usage.capacity_bytes / block_size, target.shards.size()) * block_size;
  return usage;
}

Json convert_target(const View& view, const TargetStatus& target) {
  Json shards = Json::array();
  for (const ShardReport& report : target.shards) {
    shards.push_back(convert_shard_report(view, report));
  }
  const auto waiting = std::ranges::find_if(
      target.shards, [](const ShardReport& report) { return !report.waiting_reason.empty(); });
  Json entry{{"name", target.name},
             {"state", get_state_name(target.state)},
             {"release", target.release.name},
             {"has_lease", target.has_lease},
             {"silence_ms", target.silence / 1ms},
             {"waiting_reason",
              waiting == target.shards.end() ? target.store.problem : waiting->waiting_reason}};
  for (const char* key :
       {"live_bytes", "uncommitted_bytes", "resync_copied_bytes", "resync_remaining_bytes"}) {
    uint64_t total = 0;
    for (const Json& shard : shards) {
      total += shard[key].get<uint64_t>();
    }
    entry[key] = total;
  }
  entry["data_capacity_bytes"] = get_store_usage(target).capacity_bytes;
  const std::optional<Duration> remaining_time =
      get_resync_progress(target).value_or(ResyncProgress{}).remaining_time;
  entry["resync_remaining_ms"] = remaining_time ? Json(*remaining_time / 1ms) : Json();
  entry["shards"] = std::move(shards);
  return entry;
}

Json convert_host(const HostStatus& host, const HostEntry& entry) {
  Json unreachable_shards = Json::array();
  for (size_t index = 0; index < host.report.shards.size(); ++index) {
    if (!host.report.shards[index].is_reachable) {
      unreachable_shards.push_back(index);
    }
  }
  return {{"name", host.name},
          {"state", get_state_name(host.state)},
          {"release", host.release.name},
          {"is_held", entry.is_held},
          {"epoch", host.epoch},
          {"has_lease", host.has_lease},
          {"silence_ms", host.silence / 1ms},
          {"lock_count", host.report.lock_count},
          {"dirty_bytes", host.report.dirty_bytes},
          {"cached_bytes", host.report.cached_bytes},
          {"journal_pending_transactions", host.report.journal_transaction_count},
          {"unreachable_shards", std::move(unreachable_shards)}};
}

Json convert_shard(const ClusterStatus& status, size_t index) {
  const ShardEntry& shard = status.view.shards[index];
  Json in_sync = Json::array();
  for (const TargetId target : shard.in_sync) {
    in_sync.push_back(status.view.get_target(target).name);
  }
  return {{"shard", index},
          {"epoch", shard.epoch},
          {"primary", status.view.get_target(shard.primary).name},
          {"in_sync", std::move(in_sync)},
          {"is_serving", status.shards.at(index).is_serving},
          {"waiting_reason", status.shards.at(index).waiting_reason},
          {"committed_floor", convert_position(shard.committed_floor)}};
}

std::vector<std::string> list_warnings(const ClusterConfig& cluster, const ClusterStatus& status) {
  std::vector<std::string> warnings = list_cluster_warnings(status);
  if (status.has_quorum && status.view.cluster_id != cluster.cluster_id) {
    warnings.push_back(fmt::format("cluster_id is {}, not {} as in the configuration file",
                                   format_cluster_id(status.view.cluster_id),
                                   format_cluster_id(cluster.cluster_id)));
  } else if (status.has_quorum) {
    for (const std::string& difference :
         list_config_differences(status.view, DesiredConfig::make_from_config(cluster))) {
      warnings.push_back(
          fmt::format("{} as in the configuration file; see `fencevol config apply`", difference));
    }
  }
  return warnings;
}

Json convert_status(const ClusterConfig& cluster, const ClusterStatus& status) {
  const ClusterHealth health = assess_health(status);
  Json output{{"cluster_id", format_cluster_id(cluster.cluster_id)},
              {"health", get_state_name(health.state)},
              {"health_details", health.details},
              {"quorum", status.has_quorum},
              {"reported_by", status.monitor_name},
              {"view_version", status.view.version},
              {"volume_epoch", status.view.volume_epoch},
              {"epoch_floor", status.view.epoch_floor},
              {"volume_size", status.view.volume_size},
              {"wire_level", status.view.wire_level},
              {"newest_wire_version", find_newest_wire_version(status)},
              {"min_copies", status.view.min_copies},
              {"warnings", list_warnings(cluster, status)},
              {"monitors", Json::array()},
              {"targets", Json::array()},
              {"shards", Json::array()},
              {"hosts", Json::array()}};
  for (const MonitorStatus& monitor : status.monitors) {
    output["monitors"].push_back({{"name", monitor.name},
                                  {"state", get_state_name(monitor.state)},
                                  {"release", monitor.release.name},
                                  {"term", monitor.term},
                                  {"view_version", monitor.view_version},
                                  {"waiting_reason", monitor.waiting_reason}});
  }
  for (const TargetStatus& target : status.targets) {
    const TargetEntry& entry = status.view.targets.at(output["targets"].size());
    Json& converted = output["targets"].emplace_back(convert_target(status.view, target));
    converted["slow_part"] = get_part_name(entry.slow_part);
    converted["replaced_targets"] = entry.replaced_names;
  }
  for (size_t index = 0; index < status.view.shards.size(); ++index) {
    output["shards"].push_back(convert_shard(status, index));
  }
  for (size_t index = 0; index < status.hosts.size(); ++index) {
    const HostEntry& entry = status.view.hosts[index];
    if (!entry.is_removed || entry.state == HostState::active || entry.is_held) {
      output["hosts"].push_back(convert_host(status.hosts[index], entry));
    }
  }
  return output;
}

// A host counts as fenced or held only if it is in every pair.
void merge_host(Json& total, const Json& host) {
  static const std::vector<std::string> states{"active", "fencing", "fenced", "stopped"};
  const auto get_rank = [](const Json& entry) {
    return std::ranges::find(states, entry["state"].get<std::string>());
  };
  if (get_rank(host) < get_rank(total) ||
      (get_rank(host) == get_rank(total) && !host["has_lease"].get<bool>())) {
    for (const char* key : {"state", "release", "has_lease", "silence_ms"}) {
      total[key] = host[key];
    }
  }
  for (const char* key :
       {"epoch", "lock_count", "dirty_bytes", "cached_bytes", "journal_pending_transactions"}) {
    total[key] = total[key].get<uint64_t>() + host[key].get<uint64_t>();
  }
  auto shards = total["unreachable_shards"].get<std::set<size_t>>();
  shards.merge(host["unreachable_shards"].get<std::set<size_t>>());
  total["unreachable_shards"] = shards;
}

Json merge_hosts(const Json& memberships, size_t pair_count) {
  Json hosts = Json::array();
  std::map<std::string, size_t> indexes;
  std::map<std::string, size_t> hold_counts;
  for (const Json& host : memberships) {
    const auto [entry, is_new] = indexes.emplace(host["name"].get<std::string>(), hosts.size());
    if (is_new) {
      hosts.emplace_back(host).erase("pair");
    } else {
      merge_host(hosts[entry->second], host);
    }
    hold_counts[entry->first] += host["is_held"].get<bool>() ? 1 : 0;
    hosts[entry->second]["is_held"] = hold_counts[entry->first] == pair_count;
  }
  return hosts;
}

// Includes the spares that only the monitors know.
Json convert_spares(const ClusterConfig& cluster, const std::vector<ClusterStatus>& statuses) {
  std::map<std::string, std::pair<std::string, std::string>> states;
  for (const NodeConfig& spare : cluster.spares) {
    states[spare.name] = {"down", ""};
  }
  std::map<std::string, std::string> releases;
  for (const ClusterStatus& status : statuses) {
    for (const SpareOffer& spare : status.spares) {
      releases[spare.name] = spare.release.name;
      // It is ready if it fits any pair.
      if (states[spare.name].first != "ready") {
        states[spare.name] = {spare.problem.empty() ? "ready" : "unusable", spare.problem};
      }
    }
  }
  for (const ClusterStatus& status : statuses) {
    for (const TargetEntry& target : status.view.targets) {
      for (const std::string& name : target.replaced_names) {
        if (states.contains(name) && states[name].first == "down") {
          states[name] = {"replaced", ""};
        }
      }
      if (states.contains(target.name)) {
        states[target.name] = {"in_use", ""};
      }
    }
  }
  Json spares = Json::array();
  for (const auto& [name, state] : states) {
    spares.push_back({{"name", name},
                      {"state", state.first},
                      {"release", releases[name]},
                      {"problem", state.second}});
  }
  return spares;
}

// `force` may have restored a disk whose name has since passed to another pair.
std::optional<std::string> describe_name_check_wait(const std::vector<ClusterStatus>& statuses,
                                                    size_t forced_index) {
  const View& view = statuses[forced_index].view;
  if (view.volume_epoch ==
      view.name_filter.rebuilt_version.value_or(NameFilterVersion{}).volume_epoch) {
    return std::nullopt;
  }
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (index != forced_index && assess_health(statuses[index]).state == HealthState::unavailable) {
      return fmt::format(
          "after its `force`, each open waits if pair {0} may have a newer disk of that name; "
          "start or force pair {0}",
          index);
    }
  }
  return std::nullopt;
}

// The fields that cannot be merged are those of pair 0.
Json convert_statuses(const PairSet& pairs, const std::vector<ClusterStatus>& statuses) {
  Json entries = Json::array();
  std::vector<Result<Json>> lists;
  HealthState health = HealthState::redundant;
  for (uint32_t index = 0; index < statuses.size(); ++index) {
    Json& entry = entries.emplace_back(
        convert_status(pairs.get_context(PairIndex{index}).cluster, statuses[index]));
    if (const std::optional<std::string> warning = describe_name_check_wait(statuses, index)) {
      entry["warnings"].push_back(*warning);
    }
    lists.emplace_back(entry);
    health = std::max(health, assess_health(statuses[index]).state);
  }
  Json output = entries.front();
  Json merged = pairs.merge_reports(lists);
  for (const char* key : {"health_details", "warnings", "targets", "shards"}) {
    output[key] = std::move(merged[key]);
  }
  output["health"] = get_state_name(health);
  output["quorum"] = std::ranges::all_of(statuses, &ClusterStatus::has_quorum);
  for (const Json& entry : entries) {
    output["wire_level"] = std::min(output["wire_level"], entry["wire_level"]);
    output["newest_wire_version"] =
        std::max(output["newest_wire_version"], entry["newest_wire_version"]);
  }
  output["spares"] = convert_spares(pairs.get_cluster_context().cluster, statuses);
  output["hosts"] = merge_hosts(merged["hosts"], statuses.size());
  for (uint32_t index = 0; index < statuses.size(); ++index) {
    Json& entry = output["pairs"].emplace_back(Json{{"pair", index}});
    entries[index].erase("shards");
    entries[index]["targets"] = Json::array();
    entry.update(entries[index]);
    const View& view = statuses[index].view;
    if (statuses.size() > 1) {
      entry["is_closed"] = view.is_closed;
      entry["name_filter"] = {
          {"is_complete", !statuses[index].is_view_unconfirmed && view.is_name_filter_complete() &&
                              !view.name_filter.is_saturated},
          {"name_count", view.name_filter.count_names()}};
    }
    for (const NodeConfig& target : pairs.get_context(PairIndex{index}).cluster.targets) {
      const size_t target_index = entry["targets"].size();
      entry["targets"].push_back(
          target_index < view.targets.size() ? view.targets[target_index].name : target.name);
    }
  }
  return output;
}

void print_section(const Json& entries, std::vector<Column> columns, bool shows_pair = false) {
  if (shows_pair) {
    columns.insert(columns.begin(), {"PAIR", "pair"});
  }
  if (!entries.empty()) {
    fmt::print("\n");
    print_json_table(entries, columns);
  }
}

void print_health(const Json& status) {
  static const std::map<std::string, std::string_view> summaries{
      {"redundant", "redundant: all data is on both targets"},
      {"degraded", "DEGRADED: some data has only one current copy"},
      {"writes_wait", "WRITES WAIT: some data has fewer current copies than min_copies"},
      {"unavailable", "UNAVAILABLE: I/O waits"}};
  fmt::print("{}\n", summaries.at(status["health"].get<std::string>()));
  for (const Json& detail : status["health_details"]) {
    fmt::print("  {}\n", detail.get<std::string>());
  }
}

void print_status_text(const Json& status) {
  print_health(status);
  fmt::print("cluster {}: {}, view {}, volume size {}, min_copies {}\n",
             status["cluster_id"].get<std::string>(),
             status["quorum"].get<bool>() ? "quorum" : "NO QUORUM (last known state)",
             status["view_version"].dump(), format_size(status["volume_size"].get<uint64_t>()),
             status["min_copies"].dump());
  if (std::ranges::any_of(status["pairs"], [](const Json& pair) {
        return pair["newest_wire_version"] != pair["wire_level"];
      })) {
    fmt::print("an upgrade is in progress; `fencevol upgrade finalize` ends it\n");
  }
  for (const Json& warning : status["warnings"]) {
    fmt::print("warning: {}\n", warning.get<std::string>());
  }
  const Column state{"STATE", "state"};
  const Column lease{"LEASE", "has_lease"};
  const Column epoch{"EPOCH", "epoch"};
  const Column release{"RELEASE", "release"};
  const Column reason{"WAITING", "waiting_reason"};
  const bool shows_pair = status["pairs"].size() > 1;
  if (shows_pair) {
    print_section(status["pairs"],
                  {{"HEALTH", "health"},
                   {"QUORUM", "quorum"},
                   {"VIEW", "view_version"},
                   {"TARGETS", "targets"}},
                  shows_pair);
  }
  print_section(
      status["monitors"],
      {{"MONITOR", "name"}, state, {"TERM", "term"}, {"VIEW", "view_version"}, release, reason});
  print_section(status["targets"],
                {{"TARGET", "name"},
                 state,
                 lease,
                 {"DATA", "live_bytes"},
                 {"CAPACITY", "data_capacity_bytes"},
                 {"UNCOMMITTED", "uncommitted_bytes"},
                 {"RESYNCED", "resync_copied_bytes"},
                 {"TO RESYNC", "resync_remaining_bytes"},
                 release,
                 reason},
                shows_pair);
  print_section(status["spares"], {{"SPARE", "name"}, state, release, {"PROBLEM", "problem"}});
  print_section(status["shards"],
                {{"SHARD", "shard"},
                 epoch,
                 {"PRIMARY", "primary"},
                 {"IN SYNC", "in_sync"},
                 {"SERVING", "is_serving"},
                 reason},
                shows_pair);
  print_section(status["hosts"], {{"HOST", "name"},
                                  state,
                                  {"HELD", "is_held"},
                                  epoch,
                                  lease,
                                  {"LOCKS", "lock_count"},
                                  {"DIRTY", "dirty_bytes"},
                                  {"CACHED", "cached_bytes"},
                                  {"JOURNAL", "journal_pending_transactions"},
                                  release,
                                  {"UNREACHABLE SHARDS", "unreachable_shards"}});
}

Json convert_store_statistics(const StoreStatistics& store) {
  return {{"segment_size", store.segment_size},
          {"segment_count", store.segment_count},
          {"free_segment_count", store.free_segment_count},
          {"capacity_block_count", store.capacity_block_count},
          {"appended_bytes", store.appended_bytes},
          {"log_bytes", store.log_bytes},
          {"compaction_bytes", store.compaction_bytes},
          {"compaction_read_bytes", store.compaction_read_bytes},
          {"checkpoint_bytes", store.checkpoint_bytes},
          {"prewrite_bytes", store.prewrite_bytes},
          {"prewrite_read_bytes", store.prewrite_read_bytes},
          {"checkpoint_count", store.checkpoint_count},
          {"log_write_count", store.log_write_count},
          {"total_log_write_time_ns", store.total_log_write_time.count()},
          {"max_log_write_time_ns", store.max_log_write_time.count()},
          {"corrupt_block_count", store.corrupt_block_count}};
}

ClusterStatus make_unreachable_status(const ClusterConfig& cluster, const Error& error) {
  ClusterStatus status{.warnings = {error.message}};
  for (const NodeConfig& monitor : cluster.monitors) {
    status.monitors.push_back({.name = monitor.name, .state = MonitorState::down});
  }
  return status;
}

std::string describe_stale_attachments(const HostStatus& host) {
  std::vector<std::string> names;
  names.reserve(host.report.stale_attachments.size() + 1);
  for (const auto& [token, disk_name] : host.report.stale_attachments) {
    names.push_back(fmt::format("disk '{}' of token {}", disk_name, format_client_token(token)));
  }
  if (host.report.stale_attachment_count > names.size()) {
    names.push_back(fmt::format("{} more", host.report.stale_attachment_count - names.size()));
  }
  return fmt::format(
      "{} has stale attachments, whose clients get only errors: {}; stop those clients, and run "
      "`fencevol detach` there",
      host.name, fmt::join(names, ", "));
}

}  // namespace

std::vector<std::string> list_cluster_warnings(const ClusterStatus& status) {
  std::vector<std::string> warnings = status.warnings;
  for (const TargetStatus& target : status.targets) {
    const StoreUsage usage = get_store_usage(target);
    const uint64_t percentage =
        usage.capacity_bytes == 0 ? 0 : 100 * usage.data_bytes / usage.capacity_bytes;
    if (percentage >= min_warning_percentage) {
      warnings.push_back(
          fmt::format("the store of {} is {}% full; at 100%, writes of new blocks fail with ENOSPC",
                      target.name, percentage));
    }
    if (const uint64_t count = target.store.recent_read_error_count; count > 0) {
      warnings.push_back(fmt::format("reads of the store of {} fail ({} recently); check its disk",
                                     target.name, count));
    }
  }
  for (const HostStatus& host : status.hosts) {
    if (host.state == HostState::active && host.report.stale_attachment_count > 0) {
      warnings.push_back(describe_stale_attachments(host));
    }
    if (host.report.is_volume_full) {
      warnings.push_back(fmt::format(
          "the volume is full: a write on {} has found no free extent; trim or delete a disk, or "
          "raise volume_size",
          host.name));
    }
  }
  return warnings;
}

Task<Status> print_status(AdminContext context, OutputFormat format) {
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  if (!status && format == OutputFormat::text) {
    co_return forward_error(status);
  }
  const PairSet pairs = status ? PairSet(context, status->view.added_targets) : PairSet(context);
  const auto fetch_status = [](AdminContext pair,
                               const Result<ClusterStatus>& first) -> Task<Result<ClusterStatus>> {
    const size_t index = to_integer(pair.cluster.pair);
    if (index == 0 || !first) {
      co_return first;
    }
    if (first->has_quorum && index * targets_per_pair > first->view.added_targets.size()) {
      co_return make_error(
          ErrorCode::not_found,
          "the cluster lacks this pair of the configuration file; see `fencevol config apply`");
    }
    co_return co_await fetch_cluster_status(pair.loop, pair.cluster);
  };
  auto results = co_await pairs.call_each_pair<ClusterStatus>(
      [&](AdminContext pair) { return fetch_status(pair, status); });
  std::vector<ClusterStatus> statuses;
  statuses.reserve(results.size());
  for (Result<ClusterStatus>& result : results) {
    statuses.push_back(result ? std::move(*result)
                              : make_unreachable_status(context.cluster, result.error()));
  }
  const Json output = convert_statuses(pairs, statuses);
  format == OutputFormat::json ? print_json(output) : print_status_text(output);
  co_return status.map([](const ClusterStatus&) {});
}

Task<Status> print_target_statistics(AdminContext context) {
  const PairSet pairs = co_await discover_targets(context);
  const auto responses = co_await call_each_target(pairs.get_cluster_context(),
                                                   TargetStatisticsRequest{}, query_timeout);
  Json targets = Json::array();
  Status status;
  for (size_t index = 0; index < responses.size(); ++index) {
    const std::string& name = pairs.get_cluster_context().cluster.targets[index].name;
    if (!responses[index]) {
      status = forward_error(add_error_context(name, responses[index]));
      continue;
    }
    Json shards = Json::array();
    for (const ReplicaStatistics& shard : responses[index]->shards) {
      shards.push_back({{"shard", shard.report.shard},
                        {"appended_record_count", shard.appended_record_count},
                        {"appended_bytes", shard.appended_bytes},
                        {"read_bytes", shard.read_bytes},
                        {"resync_sent_bytes", shard.resync_sent_bytes},
                        {"repaired_block_count", shard.repaired_block_count},
                        {"unrepaired_block_count", shard.unrepaired_block_count}});
    }
    targets.push_back({{"name", name},
                       {"shards", std::move(shards)},
                       {"store", convert_store_statistics(responses[index]->store)},
                       {"counters", responses[index]->counters}});
  }
  print_json(targets);
  co_return status;
}

}  // namespace fencevol
