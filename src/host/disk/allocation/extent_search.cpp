#include "host/disk/allocation/extent_search.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace fencevol {
namespace {

// A slice takes the host's loop for about 0.1 ms.
constexpr uint64_t blocks_per_slice = 32;
constexpr Duration slice_interval = 50us;

}  // namespace

Task<Result<ExtentSearchResult>> search_cached_maps(MetadataStore& store,
                                                    std::vector<DiskInfo> disks,
                                                    std::vector<ExtentAddress> extents) {
  const VolumeGeometry geometry = store.get_geometry();
  boost::unordered_flat_set<uint64_t> missing_entries;
  for (const ExtentAddress& address : extents) {
    missing_entries.insert(uint64_t{geometry.get_volume_extent(address)} + 1);
  }
  ExtentSearchResult result{.open_disks = std::move(disks)};
  const auto search_block = [&](uint64_t disk_id, uint64_t first_extent) {
    const BlockPin pin =
        store.get_volume().try_pin_block(get_map_block(disk_id, first_extent), LockMode::shared);
    for (uint64_t index = first_extent; pin && index < first_extent + entries_per_map_block;
         ++index) {
      const MapEntry entry = get_map_entry(pin.get_bytes(), index);
      if (entry != 0 && missing_entries.erase(entry) > 0) {
        result.locations.push_back({geometry.get_address(entry - 1), disk_id, index * extent_size});
      }
    }
  };
  uint64_t block_count = 0;
  for (const DiskInfo& disk : result.open_disks) {
    for (uint64_t index = 0; index * extent_size < disk.size && !missing_entries.empty();
         index += entries_per_map_block) {
      search_block(disk.id, index);
      if (++block_count % blocks_per_slice == 0) {
        co_await sleep_for(store.get_context().loop, slice_interval);
      }
    }
  }
  co_return result;
}

}  // namespace fencevol
