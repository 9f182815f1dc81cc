#include "cli/check_commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/monitor_admin.h"
#include "cli/disk_commands.h"

namespace fencevol {
namespace {

// A shard that moves between the targets during a comparison can be missed by both.
constexpr int max_comparison_attempt_count = 5;
constexpr Duration journal_check_timeout = 1min;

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

// The shard may move to the other target meanwhile, so the attempts alternate.
Task<Result<CheckJournalResponse>> check_journal(AdminContext context, TargetId primary,
                                                 HostIdentity host, Duration timeout) {
  const std::vector<NodeConfig>& targets = context.cluster.targets;
  for (size_t attempt = 0;; ++attempt) {
    const std::string& address = targets[(to_integer(primary) + attempt) % targets.size()].address;
    Result<CheckJournalResponse> response =
        co_await call_target(context.loop, address, CheckJournalRequest{host}, timeout);
    if (response || response.error().code != ErrorCode::unavailable ||
        attempt == max_comparison_attempt_count) {
      co_return response;
    }
    co_await sleep_for(context.loop, attempt * 100ms);
  }
}

Task<Json> check_journals(AdminContext context, const View& view, Duration timeout,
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
  co_return Json{{"count", view.hosts.size()},
                 {"valid_count", valid_count},
                 {"pending_transaction_count", transaction_count}};
}

Status report_problems(const char* command, const std::vector<std::string>& problems) {
  if (problems.empty()) {
    return {};
  }
  return make_error(ErrorCode::corruption, "{} found problems:\n  {}", command,
                    fmt::join(problems, "\n  "));
}

void print_check_text(const Json& output) {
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

}  // namespace

Task<Status> check_cluster(AdminContext context, OutputFormat format, Duration timeout) {
  const Result<ClusterStatus> status = co_await fetch_cluster_status(context.loop, context.cluster);
  if (!status) {
    co_return forward_error(status);
  }
  if (!status->has_quorum) {
    co_return make_error(ErrorCode::unavailable, "the monitors have no quorum");
  }
  std::vector<std::string> problems;
  Json output{{"metadata", nullptr}};
  if (const Result<DiskCheckReport> report = co_await check_metadata(context, timeout)) {
    problems = report->problems;
    output["metadata"] = {{"disk_count", report->disk_count},
                          {"mapped_extent_count", report->mapped_extent_count},
                          {"reserved_extent_count", report->reserved_extent_count},
                          {"problem_count", problems.size()}};
  } else {
    problems.push_back("the metadata was not checked: " + report.error().message);
  }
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
  output["problems"] = problems;
  format == OutputFormat::json ? print_json(output) : print_check_text(output);
  co_return report_problems("check", problems);
}

Task<Status> scrub_targets(AdminContext context, OutputFormat format, Duration timeout) {
  const auto responses = co_await call_each_target(context, ScrubRequest{}, timeout);
  Table table{{"TARGET", "SHARD", "VERIFIED BLOCKS", "REPAIRED", "UNREPAIRED"}};
  Json replicas = Json::array();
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
      replicas.push_back({{"target", name},
                          {"shard", report.shard},
                          {"verified_block_count", report.verified_block_count},
                          {"repaired_block_count", report.repaired_block_count},
                          {"unrepaired_block_count", report.unrepaired_block_count}});
      if (!report.is_complete) {
        problems.push_back(fmt::format("{}: shard {} is not in sync", name, report.shard));
      }
      if (report.unrepaired_block_count != 0) {
        problems.push_back(fmt::format("{}: shard {} has {} corrupt blocks without a copy", name,
                                       report.shard, report.unrepaired_block_count));
      }
    }
  }
  format == OutputFormat::json ? print_json({{"replicas", replicas}, {"problems", problems}})
                               : print_table(table);
  co_return report_problems("scrub", problems);
}

}  // namespace fencevol
