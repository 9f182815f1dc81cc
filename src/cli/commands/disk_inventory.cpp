#include "cli/commands/disk_inventory.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/units.h"
#include "cli/commands/disk_commands.h"
#include "cli/disk_lists.h"
#include "cli/host_requests.h"
#include "cli/pair_set.h"

namespace fencevol {
namespace {

// An earlier or concurrent command can create a disk between the listing and the creation.
constexpr int max_creation_attempt_count = 8;
constexpr size_t deletion_concurrency = 8;

using UsageList = std::vector<DiskUsage>;
using HostsByDisk = std::map<std::string, std::set<std::string>>;

Task<Result<UsageList>> fetch_pair_usage(AdminContext pair, ListDiskUsageRequest request,
                                         bool is_selected, Duration timeout) {
  if (!is_selected) {
    co_return UsageList();
  }
  if (const Status status = co_await wait_until_pair_serves(pair); !status) {
    co_return forward_error(status);
  }
  co_return co_await query_host(pair, std::move(request), timeout);
}

Task<HostsByDisk> fetch_open_hosts(AdminContext context) {
  const std::vector<Result<HostStatistics>> hosts = co_await fetch_host_statistics(context);
  HostsByDisk open_hosts;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const std::string& host_name = context.cluster.hosts[index].name;
    if (!hosts[index]) {
      print_note(fmt::format("warning: {} may have disks open: {}", host_name,
                             hosts[index].error().message));
      continue;
    }
    for (const auto& entry : hosts[index]->traffic.disks) {
      open_hosts[entry.second.disk.name].insert(host_name);
    }
    for (const auto& [token, attachment] : hosts[index]->attachments) {
      if (attachment.state != AttachmentState::stale) {
        open_hosts[attachment.disk_name].insert(host_name);
      }
    }
  }
  co_return open_hosts;
}

// Returns those of `request.names` that no disk has. Fails if a disk differs from `request`.
Task<Result<std::vector<std::string>>> find_missing_names(AdminContext context,
                                                          CreateDisksRequest request,
                                                          Duration timeout) {
  const PairSet pairs = co_await discover_pairs(context);
  const std::set<PairIndex> candidates = co_await pairs.find_candidates(request.names);
  const auto lists = co_await pairs.call_each_pair<UsageList>([&](AdminContext pair) {
    return fetch_pair_usage(pair, {.names = request.names},
                            pairs.get_count() == 1 || candidates.contains(pair.cluster.pair),
                            timeout);
  });
  if (const Status status = pairs.combine_errors(lists); !status) {
    co_return forward_error(status);
  }
  std::set<std::string_view> existing_names;
  for (size_t index = 0; index < lists.size(); ++index) {
    for (const DiskUsage& disk : *lists[index]) {
      if (disk.size != request.size || disk.policy != request.policy ||
          (context.pair && to_integer(*context.pair) != index)) {
        co_return make_error(
            ErrorCode::already_exists,
            "disk '{}' already exists with other parameters: size {}, policy {}, pair {}",
            disk.name, format_size(disk.size),
            disk.policy ? get_policy_name(*disk.policy) : "unknown", index);
      }
      existing_names.insert(disk.name);
    }
  }
  std::erase_if(request.names,
                [&](const std::string& name) { return existing_names.contains(name); });
  co_return std::move(request.names);
}

Task<Status> delete_existing_disk(AdminContext context, const NodeConfig& host, std::string name,
                                  Duration timeout) {
  const DeleteDisksRequest request{{std::move(name)}};
  const auto response = co_await send_change_to(context, host, request, timeout, "disk list");
  if (!response && response.error().code != ErrorCode::not_found) {
    co_return forward_error(response);
  }
  co_return {};
}

}  // namespace

Task<Status> print_disk_usage(AdminContext context, OutputFormat format, Duration timeout) {
  const PairSet pairs = co_await discover_pairs(context);
  const auto lists = co_await measure_all_disks(pairs, timeout);
  if (std::ranges::none_of(lists, [](const auto& list) { return list.has_value(); })) {
    co_return pairs.combine_errors(lists);
  }
  HostsByDisk open_hosts = co_await fetch_open_hosts(context);
  std::vector<std::pair<const DiskUsage*, size_t>> disks;
  for (size_t index = 0; index < lists.size(); ++index) {
    if (lists[index]) {
      for (const DiskUsage& disk : *lists[index]) {
        disks.emplace_back(&disk, index);
      }
    }
  }
  std::ranges::sort(disks, {},
                    [](const auto& entry) { return std::string_view(entry.first->name); });
  Json entries = Json::array();
  Table table{{"NAME", "SIZE", "STORED", "POLICY", "PAIR", "HOSTS"}};
  for (const auto& [disk, pair] : disks) {
    const std::set<std::string>& hosts = open_hosts[disk->name];
    if (format == OutputFormat::json) {
      entries.push_back({{"name", disk->name},
                         {"size", disk->size},
                         {"id", disk->id},
                         {"pair", pair},
                         {"stored_bytes", disk->stored_bytes ? Json(*disk->stored_bytes) : Json()},
                         {"policy", disk->policy ? Json(get_policy_name(*disk->policy)) : Json()},
                         {"open_hosts", hosts}});
    } else {
      table.push_back({disk->name, format_size(disk->size),
                       disk->stored_bytes ? format_rounded_size(*disk->stored_bytes) : "-",
                       disk->policy ? get_policy_name(*disk->policy) : "-", std::to_string(pair),
                       hosts.empty() ? "-" : fmt::to_string(fmt::join(hosts, ","))});
    }
  }
  format == OutputFormat::json ? print_json(entries) : print_table(table);
  co_return pairs.combine_errors(lists);
}

Task<Status> create_missing_disks(AdminContext context, std::vector<std::string> names,
                                  uint64_t size, DiskPolicy policy, Duration timeout) {
  const CreateDisksRequest request{std::move(names), size, policy};
  for (int attempt = 1;; ++attempt) {
    const auto missing_names = co_await find_missing_names(context, request, timeout);
    if (!missing_names || missing_names->empty()) {
      co_return missing_names.map([](const auto&) {});
    }
    const Status status = co_await create_disks(context, *missing_names, size, policy, timeout);
    if (status || status.error().code != ErrorCode::already_exists ||
        attempt == max_creation_attempt_count) {
      co_return status;
    }
  }
}

Task<Status> delete_existing_disks(AdminContext context, std::vector<std::string> names,
                                   Duration timeout) {
  const Status status = co_await delete_disks(context, names, timeout);
  if (status || status.error().code != ErrorCode::not_found) {
    co_return status;
  }
  // The answer has the code of only the first failure, which can hide a disk that remains.
  const Result<const NodeConfig*> host = co_await find_ready_host(context);
  if (!host) {
    co_return forward_error(host);
  }
  co_return co_await for_each_index(names.size(), deletion_concurrency, [&](uint64_t index) {
    return delete_existing_disk(context, **host, names[index], timeout);
  });
}

}  // namespace fencevol
