#include "cli/commands/snapshot_commands.h"

#include <fmt/chrono.h>

#include "base/units.h"
#include "cli/commands/disk_commands.h"
#include "cli/commands/image_commands.h"
#include "cli/host_requests.h"
#include "cli/pair_set.h"
#include "host/disk/catalog/disk_name.h"

namespace fencevol {
namespace {

// A disk can be closed or migrated while the request follows it.
constexpr int max_creation_attempt_count = 4;

Task<Result<std::vector<SnapshotInfo>>> fetch_snapshots(AdminContext context,
                                                        std::vector<std::string> disk_names,
                                                        bool measures_usage, Duration timeout) {
  std::vector<Result<std::vector<SnapshotInfo>>> lists;
  if (disk_names.empty()) {
    const PairSet pairs = co_await discover_pairs(context);
    lists = co_await pairs.call_each_pair<std::vector<SnapshotInfo>>([=](AdminContext pair) {
      return query_host(pair, ListSnapshotsRequest{.measures_usage = measures_usage}, timeout);
    });
    if (const Status status = pairs.combine_errors(lists); !status) {
      co_return forward_error(status);
    }
  }
  for (const std::string& name : std::set(disk_names.begin(), disk_names.end())) {
    if (const Status status = validate_stored_disk_name(name); !status) {
      co_return forward_error(status);
    }
    const ListSnapshotsRequest request{name, measures_usage};
    if (!lists.emplace_back(co_await query_host(context, request, timeout))) {
      co_return lists.back();
    }
  }
  std::vector<SnapshotInfo> snapshots;
  for (auto& list : lists) {
    std::ranges::move(*list, std::back_inserter(snapshots));
  }
  std::ranges::sort(snapshots, {}, [](const SnapshotInfo& snapshot) {
    return std::tie(snapshot.disk, snapshot.creation_time);
  });
  co_return snapshots;
}

}  // namespace

Task<Status> create_snapshots(AdminContext context, CreateSnapshotsRequest request,
                              Duration timeout) {
  Result<const NodeConfig*> host = co_await find_ready_host(context);
  for (int attempt = 1; host; ++attempt) {
    const Result<SnapshotCreation> creation =
        co_await send_change_to(context, **host, request, timeout, "snapshot list");
    if (!creation || creation->open_hosts.empty()) {
      co_return add_error_context(fmt::format("cannot create the snapshots on {}", (*host)->name),
                                  creation.map([](const SnapshotCreation&) {}));
    }
    if (creation->open_hosts.size() > 1 || attempt == max_creation_attempt_count) {
      co_return make_error(ErrorCode::busy,
                           "the disks are open on {}, but a snapshot needs all their clients on "
                           "one host; wait for the "
                           "end of a migration, or close the other clients",
                           fmt::join(creation->open_hosts, " and "));
    }
    host = find_node(context.cluster, NodeRole::host, creation->open_hosts.front());
  }
  co_return forward_error(host);
}

Task<Status> delete_snapshots(AdminContext context, DeleteSnapshotsRequest request,
                              Duration timeout) {
  return send_change(context, std::move(request), timeout, "snapshot list");
}

Task<Status> roll_back_disks(AdminContext context, RollBackRequest request, Duration timeout) {
  return send_change(context, std::move(request), timeout, "disk info");
}

Task<Status> clone_snapshot(AdminContext context, CloneRequest request, bool is_full_copy,
                            Duration timeout) {
  const Result<SnapshotName> source = parse_snapshot_name(request.snapshot);
  if (!source) {
    co_return forward_error(source);
  }
  if (context.pair || is_full_copy) {
    const Result<PairIndex> pair =
        co_await find_disk_pair({context.loop, context.cluster}, source->disk, timeout);
    if (!pair) {
      co_return forward_error(pair);
    }
    context.pair = context.pair.value_or(*pair);
    if (is_full_copy || context.pair != *pair) {
      co_return co_await copy_snapshot(context, std::move(request), timeout);
    }
  }
  co_return co_await send_change(context, std::move(request), timeout);
}

Task<Status> print_snapshots(AdminContext context, std::vector<std::string> disk_names,
                             bool measures_usage, OutputFormat format, Duration timeout) {
  const auto snapshots =
      co_await fetch_snapshots(context, std::move(disk_names), measures_usage, timeout);
  if (!snapshots) {
    co_return forward_error(snapshots);
  }
  Json entries = Json::array();
  Table table{{"SNAPSHOT", "CREATED", "SIZE", "WRITTEN", "EXCLUSIVE", "CLONES", "STATE"}};
  for (const SnapshotInfo& snapshot : *snapshots) {
    const auto seconds =
        static_cast<std::time_t>(std::chrono::nanoseconds(snapshot.creation_time) / 1s);
    const std::string created = fmt::format("{:%FT%TZ}", fmt::gmtime(seconds));
    const char* state = snapshot.is_verified ? "ok" : "unverified";
    const std::optional<SnapshotUsage>& usage = snapshot.usage;
    entries.push_back({{"disk", snapshot.disk},
                       {"name", snapshot.name},
                       {"id", fmt::format("{:016x}", snapshot.content_id)},
                       {"created", created},
                       {"size", snapshot.size},
                       {"written_bytes", usage ? Json(usage->written_bytes) : Json()},
                       {"exclusive_bytes", usage ? Json(usage->exclusive_bytes) : Json()},
                       {"clones", snapshot.clones},
                       {"state", state}});
    table.push_back({snapshot.disk + "@" + snapshot.name, created, format_size(snapshot.size),
                     usage ? format_rounded_size(usage->written_bytes) : "-",
                     usage ? format_rounded_size(usage->exclusive_bytes) : "-",
                     std::to_string(snapshot.clones.size()), state});
  }
  format == OutputFormat::json ? print_json(entries) : print_table(table);
  co_return {};
}

}  // namespace fencevol
