#include "host/pairs/restored_names.h"

#include "base/counters.h"
#include "host/pairs/pair_table.h"

namespace fencevol {
namespace {

constexpr size_t search_concurrency = 64;
// Leaves room for the suffix.
constexpr size_t max_kept_name_size = 200;

Task<Status> rename_duplicate(PairTable& pairs, PairIndex index, DiskInfo disk,
                              std::vector<PairIndex> candidates) {
  std::erase(candidates, index);
  if (candidates.empty()) {
    co_return {};
  }
  auto owners = co_await pairs.get_server().get_router().list_name_owners(disk.name);
  if (!owners || owners->size() < 2) {
    co_return owners.map([](const auto&) {});
  }
  std::erase_if(*owners, [&pairs](const nbd::DiskAddress& owner) {
    return !pairs.get_pair(owner.pair).get_server().has_unchecked_names();
  });
  for (const auto& [pair, id] : *owners) {
    const std::string new_name = make_labelled_name(disk.name, "restored", pair, id);
    const nbd::PairReference server = pairs.get_pair(pair).get_server().acquire_reference();
    if (Status status = co_await server->rename_restored_disk(disk.name, new_name); !status) {
      co_return status;
    }
    increment_counter<"move.restored_duplicate_renamed">();
    pairs.get_context().events.record_event(
        "restored_disk_renamed", disk.name,
        fmt::format("`force` has restored it in pair {}, where it is now '{}'", pair, new_name));
  }
  co_return {};
}

}  // namespace

std::string make_labelled_name(std::string_view name, std::string_view label, PairIndex pair,
                               uint64_t disk_id) {
  return fmt::format("{}.{}-{}-{}", name.size() > max_kept_name_size ? "disk" : name, label, pair,
                     disk_id);
}

Task<Status> rename_restored_duplicates(PairTable& pairs, PairIndex index, nbd::DiskList disks) {
  if (disks->disks.empty()) {
    co_return {};
  }
  std::vector<std::string> names;
  std::ranges::transform(disks->disks, std::back_inserter(names), &DiskInfo::name);
  const auto candidates = co_await pairs.get_name_lookup().find_candidates(names);
  co_return co_await for_each_index(names.size(), search_concurrency, [&](uint64_t position) {
    return rename_duplicate(pairs, index, disks->disks[position], candidates[position]);
  });
}

}  // namespace fencevol
