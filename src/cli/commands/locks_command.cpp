#include "cli/commands/locks_command.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "cli/commands/block_names.h"
#include "cli/pair_set.h"

namespace fencevol {
namespace {

using Reports = std::vector<ShardLockReport>;

constexpr size_t max_printed_holder_count = 4;

const char* get_mode_name(LockMode mode) {
  return mode == LockMode::exclusive ? "exclusive" : "shared";
}

double get_rate(const ShardLockReport& report, uint64_t count) {
  const double seconds = std::chrono::duration<double>(report.sample_time).count();
  return seconds > 0 ? std::round(static_cast<double>(count) / seconds) : 0;
}

void add_rates(Json& entry, const ShardLockReport& report, const LockActivity& activity) {
  entry["callbacks_per_second"] = get_rate(report, activity.recall_count);
  entry["direct_operations_per_second"] = get_rate(report, activity.direct_operation_count);
}

// A deposed primary may still answer, so the newest epoch of each shard counts.
Task<Result<Reports>> fetch_reports(AdminContext context, Duration sample_time, Json& warnings) {
  auto responses = co_await call_each_node<LockReportResponse>(
      context.cluster.targets, [&](const NodeConfig& target) {
        return call_target(context.loop, target.address, LockReportRequest{sample_time},
                           sample_time + query_timeout);
      });
  Reports reports;
  for (size_t index = 0; index < responses.size(); ++index) {
    if (responses[index]) {
      std::ranges::move(responses[index]->shards, std::back_inserter(reports));
    } else {
      warnings.push_back(fmt::format("{}: {}", context.cluster.targets[index].name,
                                     responses[index].error().message));
    }
  }
  if (warnings.size() == responses.size()) {
    co_return make_error(ErrorCode::unavailable, "no target answered; {}",
                         fmt::join(warnings.get<std::vector<std::string>>(), "; "));
  }
  std::ranges::sort(reports, [](const auto& left, const auto& right) {
    return std::tie(left.shard, right.epoch) < std::tie(right.shard, left.epoch);
  });
  reports.erase(std::ranges::unique(reports, {}, &ShardLockReport::shard).begin(), reports.end());
  co_return reports;
}

void add_warnings(const ClusterConfig& cluster, const Reports& reports, Json& warnings) {
  for (uint32_t index = 0; index <= cluster.data_shard_count; ++index) {
    if (std::ranges::find(reports, ShardId{index}, &ShardLockReport::shard) == reports.end()) {
      warnings.push_back(fmt::format("no primary reported shard {}", index));
    }
  }
  for (const ShardLockReport& report : reports) {
    for (const HostId host : report.unreclaimed_hosts) {
      warnings.push_back(fmt::format("shard {} grants nothing until {} has reclaimed its locks",
                                     report.shard, get_host_name(report, host)));
    }
    const uint64_t omitted_count = report.waiter_count - report.waiters.size() +
                                   report.application_lock_count - report.application_locks.size();
    if (omitted_count > 0) {
      warnings.push_back(fmt::format("shard {} has {} more waiters and application locks",
                                     report.shard, omitted_count));
    }
  }
}

Json describe_held_range(const BlockNames& names, const ShardLockReport& report,
                         const ReportedRange& range) {
  Json entry = names.describe_range(report, range);
  Json& holders = entry["holders"] = Json::array();
  for (const LockHolder& holder : range.holders) {
    holders.push_back(
        {{"host", get_host_name(report, holder.host)}, {"mode", get_mode_name(holder.mode)}});
  }
  return entry;
}

Json list_shards(const Reports& reports) {
  Json shards = Json::array();
  for (const ShardLockReport& report : reports) {
    Json entry{{"shard", report.shard},
               {"epoch", report.epoch},
               {"waiter_count", report.waiter_count},
               {"callback_count", report.total_activity.recall_count},
               {"direct_operation_count", report.total_activity.direct_operation_count}};
    add_rates(entry, report, report.sampled_activity);
    shards.push_back(std::move(entry));
  }
  return shards;
}

Json list_holders(const Reports& reports) {
  std::map<HostId, std::pair<std::string, uint64_t>> counts;
  for (const ShardLockReport& report : reports) {
    for (const auto& [host, count] : report.record_counts) {
      counts[host] = {get_host_name(report, host), counts[host].second + count};
    }
  }
  Json holders = Json::array();
  for (const auto& [host, entry] : counts) {
    holders.push_back({{"host", entry.first}, {"lock_count", entry.second}});
  }
  return holders;
}

Json list_waiters(const Reports& reports, const BlockNames& names) {
  std::vector<Json> waiters;
  for (const ShardLockReport& report : reports) {
    for (const ReportedWaiter& waiter : report.waiters) {
      Json& entry = waiters.emplace_back(describe_held_range(names, report, waiter.range));
      entry["host"] = get_host_name(report, waiter.host);
      entry["mode"] = get_mode_name(waiter.mode);
      entry["is_direct_operation"] = waiter.is_direct_operation;
      entry["wait_ms"] = waiter.wait_time / 1ms;
    }
  }
  return waiters;
}

Json list_application_locks(const Reports& reports, const BlockNames& names) {
  Json locks = Json::array();
  for (const ShardLockReport& report : reports) {
    for (const auto& [host, lock, is_granted] : report.application_locks) {
      locks.push_back({{"disk", names.get_disk_name(lock.resource.disk_id)},
                       {"offset", lock.begin},
                       {"length", lock.end - lock.begin},
                       {"mode", get_mode_name(lock.mode)},
                       {"state", is_granted ? "held" : "waiting"},
                       {"host", get_host_name(report, host)}});
    }
  }
  return locks;
}

Json list_hot_ranges(const Reports& reports, const BlockNames& names) {
  std::vector<Json> ranges;
  for (const ShardLockReport& report : reports) {
    for (const HotRange& hot : report.hot_ranges) {
      Json& entry = ranges.emplace_back(describe_held_range(names, report, hot.range));
      entry["mode"] = hot.range.is_direct ? "direct" : "cached";
      add_rates(entry, report, hot.activity);
    }
  }
  return ranges;
}

std::string format_holders(const Json& holders) {
  std::vector<std::string> parts;
  for (size_t index = 0; index < std::min(holders.size(), max_printed_holder_count); ++index) {
    parts.push_back(fmt::format("{} ({})", holders[index]["host"].get<std::string>(),
                                holders[index]["mode"].get<std::string>()));
  }
  if (holders.size() > parts.size()) {
    parts.push_back(fmt::format("{} more", holders.size() - parts.size()));
  }
  return parts.empty() ? "-" : fmt::format("{}", fmt::join(parts, ", "));
}

void print_entries(const char* title, Json entries, const std::vector<Column>& columns) {
  fmt::print("\n{}:{}\n", title, entries.empty() ? " none" : "");
  for (Json& entry : entries) {
    if (entry.contains("holders")) {
      entry["holders"] = format_holders(entry["holders"]);
    }
  }
  if (!entries.empty()) {
    print_json_table(entries, columns);
  }
}

void print_text(const Json& result, bool shows_pair) {
  const auto print_section = [shows_pair](const char* title, const Json& entries,
                                          std::vector<Column> columns) {
    if (shows_pair) {
      columns.push_back({"PAIR", "pair"});
    }
    print_entries(title, entries, columns);
  };
  fmt::print("{} callbacks and {} direct operations in the current shard epochs\n",
             result["callback_count"].get<uint64_t>(),
             result["direct_operation_count"].get<uint64_t>());
  print_section("Cache locks", result["holders"], {{"HOST", "host"}, {"EXTENTS", "lock_count"}});
  print_section("Waiters for cache locks", result["waiters"],
                {{"HOST", "host"},
                 {"MODE", "mode"},
                 {"RANGE", "description"},
                 {"WAIT MS", "wait_ms"},
                 {"HOLDERS", "holders"}});
  print_section("Application locks", result["application_locks"],
                {{"DISK", "disk"},
                 {"OFFSET", "offset"},
                 {"LENGTH", "length"},
                 {"MODE", "mode"},
                 {"STATE", "state"},
                 {"HOST", "host"}});
  print_section("Hottest ranges", result["hot_ranges"],
                {{"RANGE", "description"},
                 {"MODE", "mode"},
                 {"CALLBACKS/S", "callbacks_per_second"},
                 {"DIRECT/S", "direct_operations_per_second"},
                 {"HOLDERS", "holders"}});
  for (const Json& warning : result["warnings"]) {
    print_note(warning.get<std::string>());
  }
}

Task<Result<Json>> describe_pair_locks(AdminContext context, LockReportOptions options) {
  Json warnings = Json::array();
  const Result<Reports> reports = co_await fetch_reports(context, options.sample_time, warnings);
  if (!reports) {
    co_return forward_error(reports);
  }
  add_warnings(context.cluster, *reports, warnings);
  BlockNames names;
  co_await names.load_names(context, *reports);
  LockActivity total;
  for (const ShardLockReport& report : *reports) {
    total.recall_count += report.total_activity.recall_count;
    total.direct_operation_count += report.total_activity.direct_operation_count;
  }
  co_return Json{{"callback_count", total.recall_count},
                 {"direct_operation_count", total.direct_operation_count},
                 {"shards", list_shards(*reports)},
                 {"holders", list_holders(*reports)},
                 {"waiters", list_waiters(*reports, names)},
                 {"application_locks", list_application_locks(*reports, names)},
                 {"hot_ranges", list_hot_ranges(*reports, names)},
                 {"warnings", warnings}};
}

}  // namespace

Task<Status> print_locks(AdminContext context, LockReportOptions options, OutputFormat format) {
  const PairSet pairs = co_await discover_targets(context);
  const auto reports = co_await pairs.call_each_pair<Json>(
      [&](AdminContext pair) { return describe_pair_locks(pair, options); });
  if (Json result = pairs.merge_reports(reports); !result.is_null()) {
    std::ranges::sort(result["waiters"].get_ref<Json::array_t&>(), std::greater(),
                      [](const Json& entry) { return entry["wait_ms"].get<int64_t>(); });
    auto& ranges = result["hot_ranges"].get_ref<Json::array_t&>();
    std::ranges::sort(ranges, std::greater(), [](const Json& entry) {
      return entry["callbacks_per_second"].get<double>() +
             entry["direct_operations_per_second"].get<double>();
    });
    ranges.resize(std::min(ranges.size(), options.range_count));
    format == OutputFormat::json ? print_json(result) : print_text(result, pairs.get_count() > 1);
  }
  co_return pairs.combine_errors(reports);
}

}  // namespace fencevol
