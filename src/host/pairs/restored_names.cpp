#include "host/pairs/restored_names.h"

#include "base/counters.h"
#include "host/pairs/request_router.h"

namespace fencevol {
namespace {

constexpr size_t search_concurrency = 64;
// Leaves room for the suffix.
constexpr size_t max_kept_name_size = 200;

// Returns nothing unless the pair has an ordinary disk of that name.
Task<Result<std::optional<uint64_t>>> find_disk_id(PairTable& pairs, PairIndex index,
                                                   std::string name) {
  RequestRouter router(pairs, {});
  const Result<nbd::PairReference> pair = co_await router.acquire_pair(index);
  if (!pair) {
    co_return forward_error(pair);
  }
  const Result<DiskInfo> disk = co_await (*pair)->find_disk(std::move(name), /*is_passive=*/true);
  if (!disk && disk.error().code != ErrorCode::not_found && disk.error().code != ErrorCode::busy) {
    co_return forward_error(disk);
  }
  co_return disk && !disk->is_snapshot ? std::optional(disk->id) : std::nullopt;
}

Task<Status> rename_duplicate(PairTable& pairs, PairIndex index, DiskInfo disk,
                              std::vector<PairIndex> candidates, const DiskRenamer& rename_disk) {
  std::map<PairIndex, uint64_t> disk_ids;
  std::erase(candidates, index);
  for (const PairIndex other : candidates) {
    const auto id = co_await find_disk_id(pairs, other, disk.name);
    if (!id) {
      co_return forward_error(id);
    }
    if (*id) {
      disk_ids[other] = **id;
    }
  }
  if (disk_ids.empty()) {
    co_return {};
  }
  // If this pair still has the disk, the other's is not the result of a concurrent move.
  const auto own_id = co_await find_disk_id(pairs, index, disk.name);
  if (!own_id || *own_id != disk.id) {
    co_return own_id.map([](const auto&) {});
  }
  disk_ids[index] = disk.id;
  std::erase_if(disk_ids, [&pairs](const auto& entry) {
    return !pairs.get_pair(entry.first).get_server().has_unchecked_names();
  });
  for (const auto& [pair, id] : disk_ids) {
    const RenameDiskRequest request{disk.name, make_labelled_name(disk.name, "restored", pair, id)};
    if (Status status = co_await rename_disk(pair, request); !status) {
      co_return status;
    }
    increment_counter<"move.restored_duplicate_renamed">();
    pairs.get_context().events.record_event(
        "restored_disk_renamed", disk.name,
        fmt::format("`force` has restored it in pair {}, where it is now '{}'", pair,
                    request.new_name));
  }
  co_return {};
}

}  // namespace

std::string make_labelled_name(std::string_view name, std::string_view label, PairIndex pair,
                               uint64_t disk_id) {
  return fmt::format("{}.{}-{}-{}", name.size() > max_kept_name_size ? "disk" : name, label, pair,
                     disk_id);
}

Task<Status> rename_restored_duplicates(PairTable& pairs, PairIndex index, nbd::DiskList disks,
                                        DiskRenamer rename_disk) {
  if (disks->empty()) {
    co_return {};
  }
  std::vector<std::string> names;
  std::ranges::transform(*disks, std::back_inserter(names), &DiskInfo::name);
  const auto candidates = co_await pairs.get_name_lookup().find_candidates(names);
  co_return co_await for_each_index(names.size(), search_concurrency, [&](uint64_t position) {
    return rename_duplicate(pairs, index, (*disks)[position], candidates[position], rename_disk);
  });
}

}  // namespace fencevol
