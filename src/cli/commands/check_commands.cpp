#include "cli/commands/check_commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/commands/disk_commands.h"
#include "cli/commands/metadata_repair_command.h"
#include "cli/commands/name_check.h"
#include "cli/host_requests.h"
#include "cli/pair_set.h"
#include "host/disk/repair/block_kind.h"
#include "monitor/monitor_admin.h"

namespace fencevol {
namespace {

// A shard that moves between the targets during a comparison can be missed by both.
constexpr int max_comparison_attempt_count = 5;
constexpr Duration quorum_timeout = 20s;
constexpr Duration journal_check_timeout = 1min;
constexpr Duration abandon_timeout = 5s;

using Comparisons = std::map<ShardId, ReplicaComparison>;

Task<Comparisons> compare_replicas(AdminContext context, size_t shard_count, Duration timeout) {
  Comparisons comparisons;
  for (uint32_t index = 0; index < shard_count; ++index) {
    comparisons[ShardId{index}] = {.outcome = ComparisonOutcome::unavailable,
                                   .detail = "no primary answered"};
  }
  const auto is_converting = [](const auto& entry) {
    return entry.second.outcome == ComparisonOutcome::converting;
  };
  const auto is_unavailable = [&](const auto& entry) {
    return entry.second.outcome == ComparisonOutcome::unavailable || is_converting(entry);
  };
  const TimePoint deadline = context.loop.get_time() + timeout;
  for (int attempt = 0;
       attempt < max_comparison_attempt_count
           ? std::ranges::any_of(comparisons, is_unavailable)
           : std::ranges::any_of(comparisons, is_converting) && context.loop.get_time() < deadline;
       ++attempt) {
    co_await sleep_for(context.loop, std::min(attempt, max_comparison_attempt_count) * 100ms);
    const auto responses = co_await call_each_target(context, CompareReplicasRequest{}, timeout);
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

// Returns the name and the description of a state other than BlockState::intact.
std::pair<const char*, const char*> describe_block_state(BlockState state) {
  switch (state) {
    case BlockState::incomplete:
      return {"incomplete", "may lack changes of a lost journal block"};
    case BlockState::unavailable:
      return {"unavailable", "cannot be read, but a target may have an intact copy"};
    case BlockState::single_copy:
      return {"single_copy", "is intact, but one of its two copies cannot be read"};
    default:
      return {"lost", "has no intact copy"};
  }
}

Task<Json> check_blocks(AdminContext context, const View& view, Duration timeout,
                        std::vector<std::string>& problems) {
  Json output = Json::array();
  const auto blocks = co_await fetch_damaged_blocks(context, view, timeout);
  if (!blocks) {
    problems.push_back("the metadata blocks were not read: " + blocks.error().message);
    co_return output;
  }
  for (const auto& [block, state] : *blocks) {
    const auto [name, description] = describe_block_state(state);
    problems.push_back(fmt::format("{} {}", describe_metadata_block(block), description));
    output.push_back({{"block", block}, {"kind", get_block_kind_name(block)}, {"state", name}});
  }
  co_return output;
}

Json format_lost_data(const std::vector<LostData>& lost_data) {
  Json output = Json::array();
  for (const LostData& lost : lost_data) {
    for (const DiskRange& range : lost.ranges) {
      output.push_back(
          {{"disk", lost.disk_name}, {"offset", range.offset}, {"length", range.length}});
    }
  }
  return output;
}

Task<Json> check_journals(AdminContext context, const View& view, Duration timeout,
                          std::vector<std::string>& problems) {
  size_t valid_count = 0;
  uint64_t transaction_count = 0;
  for (uint32_t index = 0; index < view.hosts.size(); ++index) {
    const HostEntry& host = view.hosts[index];
    const CheckJournalRequest request{{HostId{index}, host.epoch}};
    auto response = co_await call_metadata_primary(context, view, request, timeout);
    if (response && response->is_truncated && host.state == HostState::active) {
      response = make_error(ErrorCode::corruption, "a block that it needs cannot be read");
    }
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
  co_return Json{{"count", view.hosts.size()},
                 {"valid_count", valid_count},
                 {"pending_transaction_count", transaction_count}};
}

// A target that does not answer is the source of no resync.
Task<> abandon_resync_blocks(AdminContext context, Duration timeout, RepairReport& report) {
  const auto responses = co_await call_each_target(context, AbandonResyncBlocksRequest{},
                                                   std::min(timeout, abandon_timeout));
  for (const auto& response : responses) {
    for (size_t shard = 0; response && shard < response->shards.size(); ++shard) {
      for (const BlockSet& blocks : response->shards[shard]) {
        report.actions.push_back(fmt::format(
            "gave up {} unreadable blocks in extent {} of shard {}, for which a resync waited; "
            "`fencevol disk export --salvage` lists the ranges of a disk that cannot be read",
            blocks.mask.count_blocks(), blocks.extent, shard));
      }
    }
  }
}

// The comparison of the replicas reports a target that is down, but not one whose list is too slow.
Task<Result<std::vector<LostData>>> find_unreadable_data(AdminContext context, const View& view,
                                                         Duration timeout) {
  const auto responses = co_await call_each_target(context, ListUnreadableDataRequest{}, timeout);
  LocateDataBlocksRequest request;
  for (uint32_t target = 0; target < responses.size(); ++target) {
    const auto& response = responses[target];
    if (!response && response.error().code == ErrorCode::timeout &&
        view.is_in_any_sync_set(TargetId{target})) {
      co_return forward_error(response);
    }
    for (uint32_t shard = 0; response && shard < response->shards.size(); ++shard) {
      for (const BlockSet& blocks : response->shards[shard]) {
        if (blocks.extent < first_stamp_extent) {
          request.blocks.push_back({{ShardId{shard}, blocks.extent}, blocks.mask});
        }
      }
    }
  }
  if (request.blocks.empty()) {
    co_return std::vector<LostData>();
  }
  co_return co_await query_host(context, request, timeout);
}

// No repair zeroes a data block, because a host's cache or a target may still have a copy.
Task<> list_unreadable_data(AdminContext context, const View& view, CheckOptions options,
                            Duration timeout, Json& lost_ranges,
                            std::vector<std::string>& problems) {
  const Result<std::vector<LostData>> data = co_await find_unreadable_data(context, view, timeout);
  if (!data) {
    problems.push_back("the unreadable data blocks were not located: " + data.error().message);
    co_return;
  }
  const Json ranges = format_lost_data(*data);
  lost_ranges.insert(lost_ranges.end(), ranges.begin(), ranges.end());
  for (const LostData& lost : *data) {
    if (std::ranges::count(options.zeroed_disks, lost.disk_name) != 0) {
      problems.push_back(
          fmt::format("--zero-lost does not zero the unreadable data blocks of '{}'; overwrite the "
                      "listed ranges",
                      lost.disk_name));
    }
  }
}

Status report_problems(const char* command, const std::vector<std::string>& problems) {
  if (problems.empty()) {
    return {};
  }
  return make_error(ErrorCode::corruption, "{} found problems:\n  {}", command,
                    fmt::join(problems, "\n  "));
}

void print_ranges(std::string_view label, const Json& ranges) {
  for (const Json& range : ranges) {
    fmt::print("{}: disk {}, offset {}, length {}\n", label, range["disk"].dump(),
               range["offset"].dump(), range["length"].dump());
  }
}

void print_check_text(const Json& output) {
  for (const Json& action : output["repairs"]) {
    fmt::print("repair: {}\n", action.get<std::string>());
  }
  print_ranges("zeroed", output["zeroed_ranges"]);
  print_ranges("lost data", output["lost_ranges"]);
  if (!output["lost_ranges"].empty()) {
    fmt::print(
        "reads of lost data fail until it is overwritten, or until `fencevol check --repair "
        "--zero-lost DISK`; if release 0.1.0 wrote it, `--accept-unverified DISK` may restore "
        "it\n");
  }
  if (const Json& metadata = output["metadata"]; !metadata.is_null()) {
    fmt::print("metadata: {} disks, {} mapped extents, {} reserved extents, {} problems\n",
               metadata["disk_count"].dump(), metadata["mapped_extent_count"].dump(),
               metadata["reserved_extent_count"].dump(), metadata["problem_count"].dump());
  }
  const Json& journals = output["journals"];
  fmt::print("journals: {} of {} are valid, with {} pending transactions\n",
             journals["valid_count"].dump(), journals["count"].dump(),
             journals["pending_transaction_count"].dump());
  fmt::print("replicas: {} of {} shards are equal\n", output["shards"]["equal_count"].dump(),
             output["shards"]["count"].dump());
}

// The hosts' part would wait for a commit, which no target with a lost store makes.
Status check_metadata_has_store(const View& view) {
  const ShardEntry& entry = view.get_shard(metadata_shard);
  const auto is_lost = [&view](TargetId target) { return view.get_target(target).is_store_lost(); };
  if (!entry.in_sync.empty() && std::ranges::all_of(entry.in_sync, is_lost)) {
    return make_error(ErrorCode::unavailable,
                      "the store of every in-sync target is lost; see `fencevol status`");
  }
  return {};
}

Task<Result<Json>> check_pair(AdminContext context, CheckOptions options, Duration timeout) {
  const Result<ClusterStatus> status =
      co_await wait_for_quorum(context, std::min(timeout, quorum_timeout));
  if (!status) {
    co_return forward_error(status);
  }
  if (!status->has_quorum) {
    co_return make_error(ErrorCode::unavailable, "the monitors have no quorum");
  }
  if (const Status stores = check_metadata_has_store(status->view); !stores) {
    co_return forward_error(stores);
  }
  std::vector<std::string> problems;
  RepairReport repair;
  // With min_copies = 2 the repair commits nothing before the resync ends.
  if (options.repairs && options.allows_degraded && status->view.min_copies > 1) {
    co_await abandon_resync_blocks(context, timeout, repair);
  }
  // The hosts' part would wait for such a fence. No host has a copy of a block that a fenced host
  // has locked, so giving it up can precede the rewrite from the caches.
  Status fences = check_no_fence_waits(*status);
  if (!fences && options.repairs) {
    fences = co_await end_fence_waits(context, status->view, options, timeout);
  }
  if (!fences) {
    co_return forward_error(fences);
  }
  if (options.repairs) {
    const Status repaired =
        co_await repair_metadata(context, status->view, options, timeout, repair);
    if (!repaired) {
      problems.push_back("the repair is incomplete: " + repaired.error().message);
    }
  }
  if (options.repairs && options.allows_degraded) {
    co_await abandon_resync_blocks(context, timeout, repair);
  }
  Json output{{"repairs", repair.actions},
              {"zeroed_ranges", format_lost_data(repair.zeroed_data)},
              {"lost_ranges", Json::array()},
              {"metadata", nullptr}};
  output["damaged_blocks"] = co_await check_blocks(context, status->view, timeout, problems);
  bool needs_repair = !output["damaged_blocks"].empty();
  if (const Result<DiskCheckReport> report = co_await check_metadata(context, timeout)) {
    problems.insert(problems.end(), report->problems.begin(), report->problems.end());
    needs_repair |= !report->problems.empty();
    output["lost_ranges"] = format_lost_data(report->lost_data);
    output["metadata"] = {{"disk_count", report->disk_count},
                          {"mapped_extent_count", report->mapped_extent_count},
                          {"reserved_extent_count", report->reserved_extent_count},
                          {"problem_count", report->problems.size()}};
  } else {
    problems.push_back("the metadata was not checked: " + report.error().message);
  }
  co_await list_unreadable_data(context, status->view, options, timeout, output["lost_ranges"],
                                problems);
  output["journals"] = co_await check_journals(context, status->view,
                                               std::min(timeout, journal_check_timeout), problems);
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
  output["shards"] = {{"count", comparisons.size()}, {"equal_count", equal_count}};
  if (needs_repair && !options.repairs) {
    problems.emplace_back("the metadata needs `fencevol check --repair`");
  }
  output["problems"] = problems;
  co_return output;
}

// An unavailable pair fails early, because it would delay the results of the others. A repair may
// be what makes it available.
Task<Result<Json>> check_one_of_several_pairs(AdminContext context, CheckOptions options,
                                              Duration timeout) {
  if (const Status status = co_await wait_until_pair_serves(context);
      !status && !options.allows_degraded) {
    co_return forward_error(status);
  }
  co_return co_await check_pair(context, options, timeout);
}

Task<Result<Json>> scrub_pair(AdminContext context, Duration timeout) {
  const auto responses = co_await call_each_target(context, ScrubRequest{}, timeout);
  // A target that is cut off does not know of its exclusion.
  const Result<ClusterStatus> status =
      co_await wait_for_quorum(context, std::min(timeout, quorum_timeout));
  const bool has_quorum = status && status->has_quorum;
  const auto is_excluded = [&](const std::string& name, ShardId shard) {
    return has_quorum && to_integer(shard) < status->view.shards.size() &&
           std::ranges::none_of(status->view.get_shard(shard).in_sync, [&](TargetId target) {
             return status->view.get_target(target).name == name;
           });
  };
  Json replicas = Json::array();
  std::vector<std::string> problems;
  if (!has_quorum) {
    problems.emplace_back("no majority of the monitors confirms that the targets are in sync");
  }
  for (size_t index = 0; index < responses.size(); ++index) {
    const std::string& name = context.cluster.targets[index].name;
    if (!responses[index]) {
      problems.push_back(fmt::format("{}: {}", name, responses[index].error().message));
      continue;
    }
    for (const ScrubReport& report : responses[index]->shards) {
      replicas.push_back({{"target", name},
                          {"shard", report.shard},
                          {"verified_block_count", report.verified_block_count},
                          {"repaired_block_count", report.repaired_block_count},
                          {"unrepaired_block_count", report.unrepaired_block_count}});
      if (!report.is_complete || is_excluded(name, report.shard)) {
        problems.push_back(fmt::format("{}: shard {} is not in sync", name, report.shard));
      }
      if (report.unrepaired_block_count != 0) {
        problems.push_back(fmt::format("{}: shard {} has {} corrupt blocks without a copy", name,
                                       report.shard, report.unrepaired_block_count));
      }
    }
  }
  co_return Json{{"replicas", replicas}, {"problems", problems}};
}

void print_scrub_text(const Json& output) {
  print_json_table(output["replicas"], {{"TARGET", "target"},
                                        {"SHARD", "shard"},
                                        {"VERIFIED BLOCKS", "verified_block_count"},
                                        {"REPAIRED", "repaired_block_count"},
                                        {"UNREPAIRED", "unrepaired_block_count"}});
}

Status print_reports(const char* command, const PairSet& pairs,
                     const std::vector<Result<Json>>& reports, void (*print_output)(const Json&),
                     const Json& cluster_report = Json::object()) {
  Json output = pairs.merge_reports(reports);
  Status status = pairs.combine_errors(reports);
  if (output.is_null()) {
    return status;
  }
  if (!status) {
    output["problems"].push_back(status.error().message);
  }
  for (const auto& [key, values] : cluster_report.items()) {
    output[key].insert(output[key].end(), values.begin(), values.end());
  }
  print_output(output);
  return report_problems(command, output["problems"].get<std::vector<std::string>>());
}

}  // namespace

Task<Status> check_cluster(AdminContext context, CheckOptions options, OutputFormat format,
                           Duration timeout) {
  const PairSet pairs = co_await discover_targets(context);
  std::vector<CheckOptions> pair_options(pairs.get_count(), options);
  for (const auto names : {&CheckOptions::zeroed_disks, &CheckOptions::accepted_disks}) {
    for (size_t index = 0; pairs.get_count() > 1 && index < (options.*names).size(); ++index) {
      const std::string& name = (options.*names)[index];
      const Result<PairIndex> pair = co_await find_disk_pair(context, name, timeout);
      if (!pair) {
        co_return forward_error(pair);
      }
      for (uint32_t other = 0; other < pairs.get_count(); ++other) {
        if (other != to_integer(*pair)) {
          std::erase(pair_options[other].*names, name);
        }
      }
    }
  }
  const auto reports = co_await pairs.call_each_pair<Json>([&](AdminContext pair) {
    options = pair_options[to_integer(pair.cluster.pair)];
    return (pairs.get_count() == 1 ? check_pair : check_one_of_several_pairs)(pair, options,
                                                                              timeout);
  });
  Json name_report = Json::object();
  if (pairs.combine_errors(reports)) {
    name_report = co_await check_names(pairs, options.repairs, timeout);
  }
  co_return print_reports("check", pairs, reports,
                          format == OutputFormat::json ? print_json : print_check_text,
                          name_report);
}

Task<Status> scrub_targets(AdminContext context, OutputFormat format, Duration timeout) {
  const PairSet pairs = co_await discover_targets(context);
  const auto reports = co_await pairs.call_each_pair<Json>(
      [timeout](AdminContext pair) { return scrub_pair(pair, timeout); });
  co_return print_reports("scrub", pairs, reports,
                          format == OutputFormat::json ? print_json : print_scrub_text);
}

}  // namespace fencevol
