#include "cli/commands/name_check.h"

#include "cli/disk_lists.h"
#include "host/disk/catalog/disk_name.h"
#include "host/pairs/restored_names.h"

namespace fencevol {
namespace {

using DiskIds = std::map<PairIndex, uint64_t>;

// Returns whether the disk `name` has the name of a snapshot.
Task<bool> is_snapshot_hidden(const PairSet& pairs, const std::map<std::string, DiskIds>& disks,
                              std::string name, Duration timeout) {
  const Result<SnapshotName> parts = parse_snapshot_name(name);
  if (!parts || !disks.contains(parts->disk)) {
    co_return false;
  }
  const ListSnapshotsRequest request{.name = parts->disk};
  const auto snapshots = co_await query_host(pairs.get_cluster_context(), request, timeout);
  co_return snapshots&& std::ranges::count(*snapshots, parts->snapshot, &SnapshotInfo::name) != 0;
}

Task<Status> rename_duplicates(const PairSet& pairs, std::string name, DiskIds ids,
                               Duration timeout, Json& repairs) {
  for (const auto& [pair, id] : ids) {
    const RenameDiskRequest request{name, make_labelled_name(name, "duplicate", pair, id)};
    if (Status status = co_await send_change(pairs.get_context(pair), request, timeout); !status) {
      co_return status;
    }
    repairs.push_back(
        fmt::format("renamed disk '{}' of pair {} to '{}'", name, pair, request.new_name));
  }
  co_return {};
}

}  // namespace

// The check of a pair whose catalog cannot be read reports the cause.
Task<Json> check_names(const PairSet& pairs, bool repairs_names, Duration timeout) {
  const PairLists<DiskInfo> lists = co_await list_all_disks(pairs, timeout);
  std::map<std::string, DiskIds> disks;
  for (uint32_t index = 0; index < lists.size(); ++index) {
    for (const DiskInfo& disk : lists[index].value_or(std::vector<DiskInfo>())) {
      disks[disk.name][PairIndex{index}] = disk.id;
    }
  }
  Json repairs = Json::array();
  Json problems = Json::array();
  for (const auto& [name, ids] : disks) {
    if (co_await is_snapshot_hidden(pairs, disks, name, timeout)) {
      problems.push_back(
          fmt::format("disk '{}' hides the snapshot of that name; rename the disk", name));
    }
    if (ids.size() == 1) {
      continue;
    }
    // The search succeeds if one is a copy that `force` has restored, which a host then renames.
    const FindDiskPairRequest request{name};
    const Result<PairIndex> pair =
        co_await query_host(pairs.get_cluster_context(), request, timeout);
    if (pair || pair.error().code != ErrorCode::corruption) {
      continue;
    }
    Status status = forward_error(pair);
    if (repairs_names) {
      status = co_await rename_duplicates(pairs, name, ids, timeout, repairs);
    }
    if (!status) {
      problems.push_back(status.error().message);
    }
  }
  co_return Json{{"repairs", repairs}, {"problems", problems}};
}

}  // namespace fencevol
