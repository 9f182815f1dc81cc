// A scan reads the bitmaps, the batches, the catalog and the maps, then the batches and the bitmaps
// again. In a group where nothing was freed in between, each extent can only have moved from free
// to reserved to mapped, which is the order of reading, so an inconsistency there is proof. In
// other groups a scan can raise false inconsistencies, but a real problem is suspected by every
// scan.
#include "host/disk/repair/metadata_check.h"

#include <bitset>
#include <map>
#include <set>

#include "base/counters.h"
#include "host/disk/catalog/disk_name.h"
#include "host/disk/catalog/layer_graph.h"
#include "host/disk/repair/lost_data.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/work_scheduler.h"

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
  bool is_bitmap_damaged = false;  // Its substitute has every bit set.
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
  if (!has_owner && !group.is_bitmap_damaged && group.first_bitmap.test(bit)) {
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
  MetadataScan(MetadataStore& store, Catalog& catalog, Reservations& reservations,
               Cancellation cancellation)
      : store_(store),
        catalog_(catalog),
        reservations_(reservations),
        cancellation_(std::move(cancellation)),
        geometry_(store.get_geometry()) {}

  // The scan then lists the ranges of `blocks` as lost data, in place of those with a lost entry.
  void select_blocks(const std::vector<DataBlocks>& blocks) {
    selected_blocks_.emplace();
    for (const auto& [extent, mask] : blocks) {
      (*selected_blocks_)[geometry_.get_volume_extent(extent) + 1] |= mask;
    }
  }

  Task<Status> read_metadata() {
    Status status = co_await for_each_index(
        geometry_.get_group_count(), scan_concurrency,
        [this](uint64_t index) { return read_bitmap(index, &GroupState::first_bitmap); });
    if (status) {
      status = co_await read_batches(&GroupState::reserved_before);
    }
    if (status) {
      status = co_await read_headers();
    }
    if (status) {
      status = co_await check_pages();
    }
    if (status) {
      status = co_await read_maps();
    }
    if (status) {
      status = co_await read_batches(&GroupState::reserved_after);
    }
    if (status) {
      status = co_await read_last_bitmaps();
    }
    co_return status;
  }

  // A name has the lost ranges of all its layers, also those that a higher layer hides.
  Task<MetadataFindings> take_findings() {
    MetadataFindings findings{.inconsistencies = list_inconsistencies(),
                              .slot_sizes = std::move(slot_sizes_),
                              .damaged_blocks = std::move(damaged_blocks_)};
    for (const auto& [slot, entry] : entries_) {
      co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::scan});
      if (entry.get_parent_id() != 0) {
        findings.child_slots.insert(slot);
      }
      std::vector<DiskRange> ranges;
      for (const uint64_t layer_id : graph_.list_chain(entry)) {
        const auto lost = lost_ranges_.find(get_disk_slot(layer_id));
        if (lost != lost_ranges_.end() && !lost->second.empty()) {
          findings.lost_layers[layer_id].push_back(graph_.get_export_name(entry));
          ranges.insert(ranges.end(), lost->second.begin(), lost->second.end());
        }
      }
      if (!ranges.empty()) {
        report_.lost_data.push_back(
            {graph_.get_export_name(entry), merge_ranges(std::move(ranges))});
      }
    }
    findings.report = std::move(report_);
    co_return findings;
  }

 private:
  std::map<VolumeExtent, ExtentInconsistency> list_inconsistencies() const {
    std::map<VolumeExtent, ExtentInconsistency> inconsistencies;
    for (const auto& [index, group] : groups_) {
      if (group.first_bitmap.words == GroupBitmap{}.words && group.mapped.none() &&
          group.reserved_before.none()) {
        continue;
      }
      const bool is_proven = group.first_bitmap.free_count == group.last_bitmap.free_count;
      for (uint32_t bit = 0; bit < extents_per_group; ++bit) {
        if (const std::optional<ExtentProblem> problem = find_problem(group, bit)) {
          inconsistencies[geometry_.get_extent(index, bit)] = {*problem, is_proven};
        }
      }
    }
    return inconsistencies;
  }

  Task<Status> read_last_bitmaps() {
    auto next = groups_.begin();
    co_return co_await for_each_index(groups_.size(), scan_concurrency, [&](uint64_t) {
      return read_bitmap((next++)->first, &GroupState::last_bitmap);
    });
  }

  Task<Status> read_bitmap(GroupIndex index, GroupBitmap GroupState::*member) {
    co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::scan});
    const auto bitmap = co_await store_.pin_bitmap(index, LockMode::shared);
    co_return bitmap.map([&](const Pinned<GroupBitmap>& pinned) {
      if (get_block_version(pinned.pin.get_bytes()) == 0 &&
          !is_block_damaged(pinned.pin.get_bytes())) {
        return;
      }
      GroupState& group = groups_[index];
      group.*member = pinned.value;
      if (is_block_damaged(pinned.pin.get_bytes())) {
        group.is_bitmap_damaged = true;
        damaged_blocks_.push_back(pinned.pin.get_block());
      }
    });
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
        },
        &damaged_blocks_);
  }

  // A passive wait for a silent host must hold no lock of the catalog, or other commands would wait
  // too without getting that host fenced. The headers of later disks are not checked.
  Task<Status> read_headers() {
    const Result<std::vector<CatalogEntry>> entries = co_await catalog_.list_entries();
    if (!entries) {
      co_return forward_error(entries);
    }
    co_return co_await for_each_index(entries->size(), scan_concurrency, [&](uint64_t index) {
      return read_header((*entries)[index].id);
    });
  }

  Task<Status> read_header(uint64_t disk_id) {
    co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::scan});
    Result<DiskHeader> header = co_await store_.scan_value<DiskHeader>(get_header_block(disk_id));
    headers_.emplace(disk_id, std::move(header));
    co_return {};
  }

  // An entry that is listed before and after the read of its header has owned it in between.
  void check_header(const CatalogEntry& entry) {
    const auto found = headers_.find(entry.id);
    if (found == headers_.end()) {
      return;
    }
    const Result<DiskHeader>& header = found->second;
    if (!header) {
      add_problem(report_, fmt::format("disk '{}' cannot be opened: {}", entry.name,
                                       header.error().message));
    } else if (!header->is_in_use || header->id != entry.id || !disk_ids_.insert(entry.id).second) {
      add_problem(report_, fmt::format("disk {} does not own its header, which has id {}", entry.id,
                                       header->id));
    }
  }

  Task<Status> check_pages() {
    const auto pages = co_await catalog_.list_pages();
    if (!pages) {
      co_return forward_error(pages);
    }
    for (const auto& [bucket, page] : *pages) {
      co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::scan});
      check_page(bucket, page);
    }
    for (const auto& [id, entry] : graph_.get_entries()) {
      if (entry.layer) {
        co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::scan});
        co_await check_references(entry);
      }
    }
    co_return {};
  }

  // A layer is removed only after the references to it, so one that the entry has both before and
  // after the layer is found missing is proof.
  Task<> check_references(CatalogEntry entry) {
    for (const uint64_t id : {entry.get_head_id(), entry.get_parent_id(), entry.get_owner_id()}) {
      if (id == 0 || graph_.has_layer(id)) {
        continue;
      }
      const Result<CatalogEntry> layer = co_await catalog_.read_layer_entry(id);
      const Result<CatalogEntry> current = co_await catalog_.reload_entry(entry);
      if ((!layer || !layer->layer) && current == entry) {
        add_problem(report_, fmt::format("'{}' needs layer {}, whose entry is lost",
                                         graph_.get_export_name(entry), id));
        co_return;
      }
    }
  }

  void check_page(uint32_t bucket, const CatalogPage& page) {
    std::set<std::string_view> names;
    for (const CatalogEntry& entry : page.entries) {
      const bool is_name_valid =
          entry.get_owner_id() == entry.id
              ? validate_stored_disk_name(entry.name).has_value()
              : entry.name.starts_with(make_snapshot_entry_name(entry.get_owner_id(), ""));
      if (!is_name_valid || Catalog::get_bucket(entry.name) != bucket ||
          (!entry.is_deleted && !names.insert(entry.name).second)) {
        add_problem(report_, fmt::format("disk {} has an invalid or repeated name in bucket {}",
                                         entry.id, bucket));
      }
      check_header(entry);
      // A slot that is reused during the scan appears twice, and its map must be read once.
      uint64_t& size = slot_sizes_[get_disk_slot(entry.id)];
      size = std::max({size, entry.get_layer_size(), entry.layer ? 0 : entry.cleanup_limit});
      graph_.set_entry(entry);
      entries_[get_disk_slot(entry.id)] = entry;
      report_.disk_count += entry.is_disk() ? 1 : 0;
    }
  }

  Task<Status> read_maps() {
    uint64_t block_count = 0;
    for (const auto& [slot, size] : slot_sizes_) {
      block_count += divide_round_up(size, map_block_span);
    }
    auto disk = slot_sizes_.begin();
    uint64_t offset = 0;
    co_return co_await for_each_index(block_count, scan_concurrency, [&](uint64_t) {
      for (; offset >= disk->second; offset = 0) {
        ++disk;
      }
      const BlockIndex block = get_map_block(disk->first, offset / extent_size);
      offset += map_block_span;
      return store_.run_with_transient_lock<void>(block, read_map(block));
    });
  }

  Task<Status> read_map(BlockIndex block) {
    co_await wait_for_step(store_.get_context().loop, {WorkFlow::Kind::scan});
    if (Status status = cancellation_.check_caller(); !status) {
      co_return status;
    }
    const Result<BlockPin> pin = co_await store_.pin_block(block, LockMode::shared);
    if (!pin) {
      co_return forward_error(pin);
    }
    if (is_block_damaged(pin->get_bytes())) {
      damaged_blocks_.push_back(block);
    }
    const MapPosition position = get_map_position(block);
    for (uint32_t index = 0; index < entries_per_map_block; ++index) {
      const MapEntry entry = get_map_entry(pin->get_bytes(), index);
      add_mapping(block, entry);
      if (selected_blocks_) {
        if (const auto found = selected_blocks_->find(get_mapping(entry));
            found != selected_blocks_->end()) {
          add_block_ranges(position.slot, position.first_extent + index, found->second);
        }
      } else if (is_entry_lost(entry)) {
        Status status =
            co_await add_lost_ranges(*pin, position.slot, position.first_extent + index);
        if (!status) {
          co_return status;
        }
      }
    }
    co_return {};
  }

  void add_mapping(BlockIndex block, MapEntry entry) {
    if (!is_entry_valid(entry)) {
      add_problem(report_, fmt::format("map block {} has the invalid entry {:#x}", block, entry));
    } else if (const MapEntry mapping = get_mapping(entry); mapping != 0) {
      GroupState& group = groups_[geometry_.get_group(mapping - 1)];
      const uint32_t bit = geometry_.get_bit(mapping - 1);
      group.mapped_twice[bit] = group.mapped[bit];
      group.mapped.set(bit);
      ++report_.mapped_extent_count;
    }
  }

  Task<Status> add_lost_ranges(const BlockPin& pin, uint32_t slot, uint64_t disk_extent) {
    const uint64_t size = entries_[slot].get_layer_size();
    if (disk_extent * extent_size >= size) {
      co_return {};
    }
    const Result<BlockMask> lost = co_await read_lost_blocks(store_, pin, slot, disk_extent);
    co_return lost.map(
        [&](const BlockMask& blocks) { add_block_ranges(slot, disk_extent, blocks); });
  }

  void add_block_ranges(uint32_t slot, uint64_t disk_extent, const BlockMask& blocks) {
    const uint64_t size = entries_[slot].get_layer_size();
    std::vector<DiskRange>& ranges = lost_ranges_[slot];
    blocks.for_each_block([&](uint32_t block) {
      const uint64_t offset = disk_extent * extent_size + uint64_t{block} * block_size;
      if (offset < size) {
        append_range(ranges, {offset, std::min<uint64_t>(block_size, size - offset)});
      }
    });
  }

  MetadataStore& store_;
  Catalog& catalog_;
  Reservations& reservations_;
  Cancellation cancellation_;
  VolumeGeometry geometry_;
  // Only the groups with a bitmap that was ever written, a reservation or a mapping.
  std::map<GroupIndex, GroupState> groups_;
  std::map<uint64_t, Result<DiskHeader>> headers_;  // By disk id.
  std::set<uint64_t> disk_ids_;
  std::map<uint32_t, uint64_t> slot_sizes_;
  std::map<uint32_t, CatalogEntry> entries_;                // By slot.
  std::map<uint32_t, std::vector<DiskRange>> lost_ranges_;  // By slot.
  std::optional<std::map<MapEntry, BlockMask>> selected_blocks_;
  LayerGraph graph_;
  std::vector<BlockIndex> damaged_blocks_;
  DiskCheckReport report_;
};

}  // namespace

Task<Result<MetadataFindings>> scan_disk_metadata(MetadataStore& store, Catalog& catalog,
                                                  Reservations& reservations,
                                                  Cancellation cancellation) {
  MetadataScan scan(store, catalog, reservations, std::move(cancellation));
  if (const Status status = co_await scan.read_metadata(); !status) {
    co_return forward_error(status);
  }
  co_return co_await scan.take_findings();
}

Task<Result<std::vector<LostData>>> find_block_ranges(MetadataStore& store, Catalog& catalog,
                                                      Reservations& reservations,
                                                      std::vector<DataBlocks> blocks,
                                                      Cancellation cancellation) {
  MetadataScan scan(store, catalog, reservations, std::move(cancellation));
  scan.select_blocks(blocks);
  if (const Status status = co_await scan.read_metadata(); !status) {
    co_return forward_error(status);
  }
  MetadataFindings findings = co_await scan.take_findings();
  co_return std::move(findings.report.lost_data);
}

Task<Result<DiskCheckReport>> check_disk_metadata(MetadataStore& store, Catalog& catalog,
                                                  Reservations& reservations,
                                                  Cancellation cancellation) {
  std::map<VolumeExtent, ExtentInconsistency> inconsistencies;
  for (uint32_t scan_index = 0; scan_index < max_scan_count; ++scan_index) {
    Result<MetadataFindings> findings =
        co_await scan_disk_metadata(store, catalog, reservations, cancellation);
    if (!findings) {
      co_return forward_error(findings);
    }
    const auto earlier_inconsistencies =
        std::exchange(inconsistencies, std::move(findings->inconsistencies));
    std::erase_if(inconsistencies, [&](const auto& element) {
      return scan_index != 0 && !earlier_inconsistencies.contains(element.first);
    });
    DiskCheckReport& report = findings->report;
    for (const auto& [extent, inconsistency] : inconsistencies) {
      if (inconsistency.is_proven) {
        add_problem(report,
                    fmt::format("extent {} {}", extent, describe_problem(inconsistency.problem)));
      }
    }
    if (inconsistencies.empty() || !report.problems.empty()) {
      co_return std::move(report);
    }
    increment_counter<"disk.check_repeated">();
  }
  co_return make_error(ErrorCode::busy,
                       "{} extents, such as {}, could not be verified in {} scans because hosts "
                       "keep freeing extents of their groups",
                       inconsistencies.size(), inconsistencies.begin()->first, max_scan_count);
}

}  // namespace fencevol
