#include "cli/commands/disk_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/units.h"
#include "cli/disk_lists.h"
#include "cli/disk_placement.h"
#include "cli/host_requests.h"
#include "cli/pair_set.h"
#include "host/disk/catalog/disk_name.h"

namespace fencevol {
namespace {

using DiskLists = std::vector<Result<std::vector<DiskInfo>>>;  // Indexed by PairIndex.

Task<Result<std::vector<DiskInfo>>> fetch_disks_if_serving(AdminContext pair, Duration timeout) {
  if (const Status status = co_await wait_until_pair_serves(pair); !status) {
    co_return forward_error(status);
  }
  co_return co_await query_host(pair, ListDisksRequest{}, timeout);
}

Task<Result<std::vector<DiskInfo>>> make_empty_list() {
  co_return std::vector<DiskInfo>();
}

// An unavailable pair fails early, unless it is the only one. The lists of the pairs outside
// `selection` are empty.
Task<DiskLists> fetch_disk_lists(const PairSet& pairs, Duration timeout,
                                 const std::set<PairIndex>& selection) {
  return pairs.call_each_pair<std::vector<DiskInfo>>(
      [&pairs, timeout, &selection](AdminContext pair) {
        if (!selection.contains(pair.cluster.pair)) {
          return make_empty_list();
        }
        return pairs.get_count() > 1 ? fetch_disks_if_serving(pair, timeout)
                                     : query_host(pair, ListDisksRequest{}, timeout);
      });
}

// Lists only the pairs that may have one of `names`.
Task<Status> check_names_are_free(const PairSet& pairs, const std::vector<std::string>& names,
                                  Duration timeout) {
  std::set<std::string_view> new_names;
  for (const std::string& name : names) {
    if (Status status = validate_disk_name(name); !status) {
      co_return status;
    }
    if (!new_names.insert(name).second) {
      co_return make_error(ErrorCode::already_exists, "disk '{}' is named twice", name);
    }
  }
  const std::set<PairIndex> candidates = co_await pairs.find_candidates(names);
  const DiskLists lists = co_await fetch_disk_lists(pairs, timeout, candidates);
  for (size_t index = 0; index < lists.size(); ++index) {
    for (const DiskInfo& disk : lists[index].value_or(std::vector<DiskInfo>())) {
      if (new_names.contains(disk.name)) {
        co_return make_error(ErrorCode::already_exists, "disk '{}' already exists{}", disk.name,
                             lists.size() > 1 ? fmt::format(" in pair {}", index) : "");
      }
    }
  }
  co_return add_error_context("cannot verify that the names are free", pairs.combine_errors(lists));
}

Task<Result<std::monostate>> create_in_pair(AdminContext pair, CreateDisksRequest request,
                                            Duration timeout) {
  if (request.names.empty()) {
    co_return std::monostate{};
  }
  const Status status = co_await send_change(pair, request, timeout);
  co_return add_error_context(
      fmt::format("disks '{}' to '{}'", request.names.front(), request.names.back()), status)
      .map([] { return std::monostate{}; });
}

}  // namespace

const char* get_policy_name(DiskPolicy policy) {
  return policy == DiskPolicy::single_writer ? "single-writer" : "shared";
}

Task<std::vector<PairUsage>> fetch_pair_usages(const PairSet& pairs) {
  const auto statuses = co_await pairs.call_each_pair<ClusterStatus>(
      [](AdminContext pair) { return fetch_quorum_status(pair.loop, pair.cluster); });
  std::vector<PairUsage> usages;
  usages.reserve(statuses.size());
  for (const Result<ClusterStatus>& status : statuses) {
    usages.push_back(status ? get_pair_usage(*status) : PairUsage{});
  }
  co_return usages;
}

Task<Status> check_name_is_free(AdminContext context, std::string name, Duration timeout) {
  const PairSet pairs = co_await discover_pairs(context);
  const std::vector<std::string> names{std::move(name)};
  co_return co_await check_names_are_free(pairs, names, timeout);
}

Task<Status> create_disks(AdminContext context, std::vector<std::string> names, uint64_t size,
                          DiskPolicy policy, Duration timeout) {
  const PairSet pairs = co_await discover_pairs(context);
  std::vector<size_t> counts(pairs.get_count());
  const uint32_t requested_index = to_integer(context.pair.value_or(PairIndex{}));
  if (requested_index >= counts.size()) {
    co_return make_error(ErrorCode::invalid_argument, "--pair {}: the cluster's last pair is {}",
                         requested_index, counts.size() - 1);
  }
  counts[requested_index] = names.size();
  if (counts.size() > 1) {
    // Each pair creates all of its disks or none, but no transaction spans pairs.
    if (Status status = co_await check_names_are_free(pairs, names, timeout); !status) {
      co_return status;
    }
    if (!context.pair) {
      counts = distribute_disks(co_await fetch_pair_usages(pairs), names.size());
    }
  }
  std::vector<CreateDisksRequest> requests;
  for (auto next = names.begin(); const size_t count : counts) {
    const auto first = std::exchange(next, next + static_cast<ptrdiff_t>(count));
    requests.push_back({{first, next}, size, policy});
  }
  if (std::ranges::count(counts, names.size()) != 0) {
    const size_t index = std::ranges::find(counts, names.size()) - counts.begin();
    co_return co_await send_change(pairs.get_context(static_cast<PairIndex>(index)),
                                   requests[index], timeout);
  }
  const auto results = co_await pairs.call_each_pair<std::monostate>([&](AdminContext pair) {
    return create_in_pair(pair, requests[to_integer(pair.cluster.pair)], timeout);
  });
  co_return add_error_context("the disks that are not named here were created",
                              pairs.combine_errors(results));
}

Task<Status> delete_disks(AdminContext context, std::vector<std::string> names, Duration timeout) {
  return send_change(context, DeleteDisksRequest{std::move(names)}, timeout);
}

Task<Status> resize_disk(AdminContext context, std::string name, uint64_t size, bool may_shrink,
                         Duration timeout) {
  return send_change(context, ResizeDiskRequest{std::move(name), size, may_shrink}, timeout);
}

Task<Status> rename_disk(AdminContext context, std::string name, std::string new_name,
                         Duration timeout) {
  return send_change(context, RenameDiskRequest{std::move(name), std::move(new_name)}, timeout);
}

Task<Status> change_disks(AdminContext context, std::vector<std::string> names,
                          DiskSettings settings, DiskLimitsChange limits, Duration timeout) {
  for (size_t index = 0; index < names.size(); ++index) {
    const auto describe_failure = [&](std::string_view setting, const Status& status) {
      return add_error_context(fmt::format("cannot set the {} of '{}', after {} of {} disks",
                                           setting, names[index], index, names.size()),
                               status);
    };
    if (settings.policy || settings.is_write_through) {
      const SetDiskPolicyRequest request{names[index], settings};
      if (const Status status = co_await send_change(context, request, timeout); !status) {
        co_return describe_failure("policy", status);
      }
    }
    if (!limits.is_empty()) {
      const SetDiskLimitsRequest request{names[index], limits};
      if (const Status status = co_await send_change(context, request, timeout); !status) {
        co_return describe_failure("limits", status);
      }
    }
  }
  co_return {};
}

Task<Status> release_disk(AdminContext context, std::string name, Duration timeout) {
  if (const auto disk = co_await query_host(context, DescribeDiskRequest{name}, timeout); !disk) {
    co_return forward_error(disk);
  }
  const std::vector<NodeConfig>& hosts = context.cluster.hosts;
  const auto call = [&](const NodeConfig& host) {
    return call_host(context.loop, host.address, ReleaseDiskRequest{name}, query_timeout);
  };
  const auto answers = co_await call_each_node<ReleaseDiskRequest::Response>(hosts, call);
  size_t released_count = 0;
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (!answers[index]) {
      print_note(fmt::format("warning: {} may keep disk '{}' open: {}", hosts[index].name, name,
                             answers[index].error().message));
      continue;
    }
    for (const uint32_t pid : *answers[index]) {
      fmt::print("{} has closed disk '{}' for process {}\n", hosts[index].name, name, pid);
      ++released_count;
    }
  }
  if (released_count == 0) {
    fmt::print("no host that answered keeps disk '{}' open for a disconnected client\n", name);
  }
  co_return {};
}

Task<Result<PairIndex>> find_disk_pair(AdminContext context, std::string name, Duration timeout) {
  return query_host(context, FindDiskPairRequest{std::move(name)}, timeout);
}

Task<Status> print_disks(AdminContext context, OutputFormat format, Duration timeout) {
  const PairSet pairs = co_await discover_pairs(context);
  const DiskLists lists = co_await list_all_disks(pairs, timeout);
  if (std::ranges::none_of(lists, [](const auto& list) { return list.has_value(); })) {
    co_return pairs.combine_errors(lists);
  }
  std::vector<std::pair<DiskInfo, size_t>> disks;
  for (size_t index = 0; index < lists.size(); ++index) {
    for (DiskInfo& disk : lists[index].value_or(std::vector<DiskInfo>{})) {
      disks.emplace_back(std::move(disk), index);
    }
  }
  std::ranges::sort(disks, {},
                    [](const auto& entry) { return std::string_view(entry.first.name); });
  Json entries = Json::array();
  Table table{{"NAME", "SIZE", lists.size() > 1 ? "PAIR" : ""}};
  for (const auto& [disk, pair] : disks) {
    entries.push_back({{"name", disk.name}, {"size", disk.size}, {"id", disk.id}, {"pair", pair}});
    table.push_back(
        {disk.name, format_size(disk.size), lists.size() > 1 ? std::to_string(pair) : ""});
  }
  format == OutputFormat::json ? print_json(entries) : print_table(table);
  co_return pairs.combine_errors(lists);
}

Task<Status> print_disk_description(AdminContext context, std::string name, OutputFormat format,
                                    Duration timeout) {
  Result<PairIndex> pair;
  Result<DiskDescription> disk;
  context.pair.reset();
  do {  // The disk can move between the two requests.
    pair = co_await find_disk_pair({context.loop, context.cluster}, name, timeout);
    if (!pair || std::exchange(context.pair, *pair) == *pair) {
      co_return pair ? forward_error(disk) : forward_error(pair);
    }
    disk = co_await query_host(context, DescribeDiskRequest{name}, timeout);
  } while (!disk);
  const DiskUsers users = co_await find_disk_users(context, name);
  const char* policy = get_policy_name(disk->policy);
  const DiskLimits& limits = disk->limits;
  if (format == OutputFormat::json) {
    const auto format_limit = [](uint64_t limit) { return limit == 0 ? Json() : Json(limit); };
    print_json({{"name", disk->info.name},
                {"size", disk->info.size},
                {"id", disk->info.id},
                {"pair", *pair},
                {"allocated_size", disk->allocated_size},
                {"layer_count", disk->layer_count},
                {"policy", policy},
                {"write_through", disk->info.is_write_through},
                {"iops_limit", format_limit(limits.requests_per_second)},
                {"bandwidth_limit", format_limit(limits.bytes_per_second)},
                {"last_writer_host", disk->writer_host.empty() ? Json() : Json(disk->writer_host)},
                {"open_hosts", users.hosts},
                {"attachments", users.attachments},
                {"suspended_hosts", disk->suspended_hosts},
                {"unreachable_hosts", users.unreachable_hosts}});
    co_return {};
  }
  const auto format_bytes = [](uint64_t size) {
    return fmt::format("{} ({} bytes)", format_rounded_size(size), size);
  };
  Table table{
      {"name", disk->info.name},
      {"size", format_bytes(disk->info.size)},
      {"allocated", format_bytes(disk->allocated_size)},
      {"policy", policy},
      {"writes", disk->info.is_write_through ? "write-through" : "write-back"},
      {"pair", std::to_string(to_integer(*pair))},
      {"open on", users.hosts.empty() ? "-" : fmt::to_string(fmt::join(users.hosts, ", "))}};
  if (limits.requests_per_second != 0) {
    table.push_back({"IOPS limit", std::to_string(limits.requests_per_second)});
  }
  if (limits.bytes_per_second != 0) {
    table.push_back({"bandwidth limit", format_rounded_size(limits.bytes_per_second) + "/s"});
  }
  for (const Json& attachment : users.attachments) {
    table.push_back(
        {"attachment", fmt::format("{} on {}: {}", attachment.value("token", ""),
                                   attachment.value("host", ""), attachment.value("state", ""))});
  }
  if (disk->layer_count > 1) {
    table.push_back({"layers", std::to_string(disk->layer_count)});
  }
  if (!disk->suspended_hosts.empty()) {
    table.push_back({"suspended on", fmt::to_string(fmt::join(disk->suspended_hosts, ", "))});
  }
  if (!disk->writer_host.empty()) {
    table.push_back({"last writer", disk->writer_host});
  }
  if (!users.unreachable_hosts.empty()) {
    table.push_back({"unreachable", fmt::to_string(fmt::join(users.unreachable_hosts, ", "))});
  }
  print_table(table);
  co_return {};
}

Task<DiskUsers> find_disk_users(AdminContext context, std::string name) {
  const std::vector<Result<HostStatistics>> hosts = co_await fetch_host_statistics(context);
  const auto has_name = [&name](const auto& entry) { return entry.second.disk.name == name; };
  DiskUsers users;
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (!hosts[index]) {
      users.unreachable_hosts.push_back(context.cluster.hosts[index].name);
      continue;
    }
    bool is_open = std::ranges::any_of(hosts[index]->traffic.disks, has_name);
    for (const auto& [token, attachment] : hosts[index]->attachments) {
      if (attachment.disk_name == name) {
        is_open = is_open || attachment.state != AttachmentState::stale;
        users.attachments.push_back({{"host", context.cluster.hosts[index].name},
                                     {"token", format_client_token(token)},
                                     {"state", get_attachment_state_name(attachment.state)},
                                     {"connected", attachment.is_connected}});
      }
    }
    if (is_open) {
      users.hosts.push_back(context.cluster.hosts[index].name);
    }
  }
  co_return users;
}

Task<Result<DiskCheckReport>> check_metadata(AdminContext context, Duration timeout) {
  co_return co_await query_host(context, CheckMetadataRequest{}, timeout);
}

}  // namespace fencevol
