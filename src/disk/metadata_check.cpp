// A scan reads the bitmaps, the batches, the catalog and the maps, then the batches and the bitmaps
// again. In a group where nothing was freed in between, each extent can only have moved from free
// to reserved to mapped, which is the order of reading, so a suspicion there is proof. In other
// groups a scan can raise false suspicions, but a real problem is suspected by every scan.
#include "disk/metadata_check.h"

#include <bitset>
#include <map>
#include <set>

#include "base/counters.h"
#include "disk/disk_name.h"
#include "runtime/concurrency.h"

namespace fencevol {
namespace {

constexpr uint32_t max_scan_count = 16;
constexpr size_t max_problem_count = 100;

using ExtentSet = std::bitset<extents_per_group>;

struct GroupState {
  GroupBitmap first_bitmap;
  GroupBitmap last_bitmap;
  ExtentSet reserved_before;  // Read before the maps.
  ExtentSet mapped;
  ExtentSet reserved_after;
  ExtentSet mapped_twice;
  ExtentSet reserved_twice;
};

enum class ExtentProblem : uint8_t { leaked, mapped_twice, reserved_twice, wrongly_free };

struct Suspicion {
  ExtentProblem problem{};
  bool is_proven = false;
};

std::string_view describe_problem(ExtentProblem problem) {
  constexpr std::array<std::string_view, 4> descriptions = {
      "is leaked: allocated in the bitmap, but neither mapped nor reserved",
      "is mapped more than once", "is reserved, and also mapped or reserved again",
      "is mapped or reserved, but free in the bitmap"};
  return descriptions.at(to_integer(problem));
}

std::optional<ExtentProblem> find_problem(const GroupState& group, uint32_t bit) {
  if (group.mapped_twice[bit]) {
    return ExtentProblem::mapped_twice;
  }
  if (group.reserved_twice[bit] || (group.mapped[bit] && group.reserved_after[bit])) {
    return ExtentProblem::reserved_twice;
  }
  const bool has_owner = group.reserved_before[bit] || group.mapped[bit];
  if (has_owner && !group.last_bitmap.test(bit)) {
    return ExtentProblem::wrongly_free;
  }
  if (!has_owner && group.first_bitmap.test(bit)) {
    return ExtentProblem::leaked;
  }
  return std::nullopt;
}

void add_problem(DiskCheckReport& report, std::string problem) {
  if (report.problems.size() < max_problem_count) {
    report.problems.push_back(std::move(problem));
  } else if (report.problems.size() == max_problem_count) {
    report.problems.emplace_back("further problems are not listed");
  }
}

class MetadataScan {
 public:
  MetadataScan(MetadataStore& store, Catalog& catalog, Reservations& reservations)
      : store_(store),
        catalog_(catalog),
        reservations_(reservations),
        geometry_(store.get_geometry()) {}

  Task<Status> read_metadata() {
    for (GroupIndex group = 0; group < geometry_.get_group_count(); ++group) {
      groups_.try_emplace(group);
    }
    Status status = co_await read_bitmaps(&GroupState::first_bitmap);
    if (status) {
      status = co_await read_batches(&GroupState::reserved_before);
    }
    if (status) {
      status = co_await catalog_.for_each_page(
          [this](uint32_t bucket, const CatalogPage& page) { return check_page(bucket, page); });
    }
    if (status) {
      status = co_await read_maps();
    }
    if (status) {
      status = co_await read_batches(&GroupState::reserved_after);
    }
    if (status) {
      status = co_await read_bitmaps(&GroupState::last_bitmap);
    }
    co_return status;
  }

  std::map<VolumeExtent, Suspicion> list_suspicions() const {
    std::map<VolumeExtent, Suspicion> suspicions;
    for (const auto& [index, group] : groups_) {
      if (group.first_bitmap.words == GroupBitmap{}.words && group.mapped.none() &&
          group.reserved_before.none()) {
        continue;
      }
      const bool is_proven = group.first_bitmap.free_count == group.last_bitmap.free_count;
      for (uint32_t bit = 0; bit < extents_per_group; ++bit) {
        if (const std::optional<ExtentProblem> problem = find_problem(group, bit)) {
          suspicions[geometry_.get_extent(index, bit)] = {*problem, is_proven};
        }
      }
    }
    return suspicions;
  }

  DiskCheckReport& get_report() { return report_; }

 private:
  Task<Status> read_bitmaps(GroupBitmap GroupState::*member) {
    auto next = groups_.begin();
    co_return co_await for_each_index(groups_.size(), scan_concurrency, [&](uint64_t) {
      auto& [index, group] = *next++;
      return read_bitmap(index, group.*member);
    });
  }

  Task<Status> read_bitmap(GroupIndex group, GroupBitmap& output) {
    const auto bitmap = co_await store_.pin_bitmap(group, LockMode::shared);
    co_return bitmap.map([&output](const Pinned<GroupBitmap>& pinned) { output = pinned.value; });
  }

  Task<Status> read_batches(ExtentSet GroupState::*member) {
    report_.reserved_extent_count = 0;
    return reservations_.for_each_batch(
        [this, member](BatchAddress, const ReservationBatch& batch) {
          GroupState& group = groups_[batch.group];
          for (const uint16_t bit : batch.get_bits()) {
            group.reserved_twice[bit] = group.reserved_twice[bit] || (group.*member)[bit];
            (group.*member).set(bit);
          }
          report_.reserved_extent_count += batch.count;
        });
  }

  // The page's pin keeps its disks from being removed while their headers are read.
  Task<Status> check_page(uint32_t bucket, const CatalogPage& page) {
    std::set<std::string_view> names;
    for (const CatalogEntry& entry : page.entries) {
      const auto header = co_await store_.scan_value<DiskHeader>(get_header_block(entry.id));
      if (!header) {
        co_return forward_error(header);
      }
      if (!validate_disk_name(entry.name) || Catalog::get_bucket(entry.name) != bucket ||
          (!entry.is_deleted && !names.insert(entry.name).second)) {
        add_problem(report_, fmt::format("disk {} has an invalid or repeated name in bucket {}",
                                         entry.id, bucket));
      }
      if (!header->is_in_use || header->id != entry.id || !disk_ids_.insert(entry.id).second) {
        add_problem(report_, fmt::format("disk {} does not own its header, which has id {}",
                                         entry.id, header->id));
      }
      // A slot that is reused during the scan appears twice, and its map must be read once.
      uint64_t& size = slot_sizes_[get_disk_slot(entry.id)];
      size = std::max({size, entry.size, entry.cleanup_limit});
      report_.disk_count += entry.is_deleted ? 0 : 1;
    }
    co_return {};
  }

  Task<Status> read_maps() {
    std::vector<BlockIndex> blocks;
    for (const auto& [slot, size] : slot_sizes_) {
      for (uint64_t offset = 0; offset < size; offset += map_block_span) {
        blocks.push_back(get_map_block(slot, offset / extent_size));
      }
    }
    co_return co_await for_each_index(blocks.size(), scan_concurrency, [&](uint64_t index) {
      return store_.run_with_transient_lock<void>(blocks[index], read_map(blocks[index]));
    });
  }

  Task<Status> read_map(BlockIndex block) {
    const Result<BlockPin> pin =
        co_await pin_metadata_block(store_.get_volume(), block, LockMode::shared);
    if (!pin) {
      co_return forward_error(pin);
    }
    for (uint32_t index = 0; index < entries_per_map_block; ++index) {
      const MapEntry entry = get_map_entry(pin->get_bytes(), index);
      if (entry > max_volume_extent_count) {
        add_problem(report_, fmt::format("map block {} has the invalid entry {:#x}", block, entry));
      } else if (entry != 0) {
        GroupState& group = groups_[geometry_.get_group(entry - 1)];
        const uint32_t bit = geometry_.get_bit(entry - 1);
        group.mapped_twice[bit] = group.mapped[bit];
        group.mapped.set(bit);
        ++report_.mapped_extent_count;
      }
    }
    co_return {};
  }

  MetadataStore& store_;
  Catalog& catalog_;
  Reservations& reservations_;
  VolumeGeometry geometry_;
  // Gains groups during the scan if the volume has grown.
  std::map<GroupIndex, GroupState> groups_;
  std::set<uint64_t> disk_ids_;
  std::map<uint32_t, uint64_t> slot_sizes_;
  DiskCheckReport report_;
};

}  // namespace

Task<Result<DiskCheckReport>> check_disk_metadata(MetadataStore& store, Catalog& catalog,
                                                  Reservations& reservations) {
  std::map<VolumeExtent, Suspicion> suspicions;
  for (uint32_t scan_index = 0; scan_index < max_scan_count; ++scan_index) {
    MetadataScan scan(store, catalog, reservations);
    if (const Status status = co_await scan.read_metadata(); !status) {
      co_return forward_error(status);
    }
    const auto earlier_suspicions = std::exchange(suspicions, scan.list_suspicions());
    std::erase_if(suspicions, [&](const auto& element) {
      return scan_index != 0 && !earlier_suspicions.contains(element.first);
    });
    DiskCheckReport& report = scan.get_report();
    for (const auto& [extent, suspicion] : suspicions) {
      if (suspicion.is_proven) {
        add_problem(report,
                    fmt::format("extent {} {}", extent, describe_problem(suspicion.problem)));
      }
    }
    if (suspicions.empty() || !report.problems.empty()) {
      co_return std::move(report);
    }
    increment_counter<"disk.check_repeated">();
  }
  co_return make_error(ErrorCode::busy,
                       "{} extents, such as {}, could not be verified in {} scans because hosts "
                       "keep freeing extents of their groups",
                       suspicions.size(), suspicions.begin()->first, max_scan_count);
}

}  // namespace fencevol
