#include "host/disk/repair/extent_repair.h"

#include "host/disk/repair/lost_data.h"
#include "host/disk/repair/metadata_check.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr size_t extent_read_concurrency = 4;

class ExtentRepair {
 public:
  ExtentRepair(MetadataStore& store, Catalog& catalog, Reservations& reservations,
               Cancellation cancellation, RepairReport& report)
      : store_(store),
        catalog_(catalog),
        reservations_(reservations),
        cancellation_(std::move(cancellation)),
        report_(report),
        geometry_(store.get_geometry()) {}

  // The data of the leaked extents is the evidence of a loss, so it outlasts the maps' restoration.
  Task<Status> run_repair(std::vector<BlockIndex> map_blocks) {
    Status status = co_await for_each_index(
        map_blocks.size(), 1, [&](uint64_t index) { return freeze_map_block(map_blocks[index]); });
    for (const auto step : {&ExtentRepair::find_leaks, &ExtentRepair::allocate_used_extents,
                            &ExtentRepair::find_unmapped_data, &ExtentRepair::restore_maps,
                            &ExtentRepair::free_leaks}) {
      if (status) {
        status = co_await (this->*step)();
        co_await store_.get_journal().write_in_place();
      }
    }
    co_return status;
  }

  bool has_dropped_mappings() const { return has_dropped_mappings_; }

 private:
  Task<Status> freeze_map_block(BlockIndex block) {
    Result<BlockPin> pin = co_await store_.freeze_damaged_block(block);
    if (pin && is_block_damaged(pin->get_bytes())) {
      map_versions_[block] = get_block_version(pin->get_bytes());
    }
    co_return pin ? Status{} : forward_error(pin);
  }

  Task<Status> run_scan() {
    Result<MetadataFindings> findings =
        co_await scan_disk_metadata(store_, catalog_, reservations_, cancellation_);
    if (!findings) {
      co_return forward_error(findings);
    }
    findings_ = std::move(*findings);
    // A substitute shows neither the owner of an extent, nor that an extent has none.
    for (const BlockIndex block : findings_.damaged_blocks) {
      if (!map_versions_.contains(block)) {
        co_return make_new_damage_error(block);
      }
    }
    co_return {};
  }

  Task<Status> update_bitmap(GroupIndex group, Callback<GroupBitmap&> update) {
    auto bitmap = co_await store_.pin_bitmap(group, LockMode::exclusive);
    if (!bitmap) {
      co_return forward_error(bitmap);
    }
    update(bitmap->value);
    store_.replace_value(bitmap->pin, bitmap->value);
    co_return {};
  }

  // A scan suspects every leaked extent, and otherwise only extents that were freed during it. A
  // free clears the extent's mark, so a suspect that is still marked after a scan is leaked.
  Task<Status> find_leaks() {
    Status status = co_await run_scan();
    for (const auto& [extent, inconsistency] : findings_.inconsistencies) {
      if (inconsistency.problem == ExtentProblem::leaked) {
        leaks_[geometry_.get_group(extent)].push_back(extent);
      }
    }
    if (!status || leaks_.empty()) {
      co_return status;
    }
    status = co_await update_leak_bitmaps(&ExtentRepair::mark_suspects);
    if (status) {
      status = co_await run_scan();
    }
    if (status) {
      status = co_await update_leak_bitmaps(&ExtentRepair::erase_refuted_suspects);
    }
    co_return status;
  }

  using ExtentList = std::vector<VolumeExtent>;

  Task<Status> update_leak_bitmaps(void (ExtentRepair::*update)(GroupBitmap&, ExtentList&)) {
    for (auto& group : leaks_) {
      const auto apply_update = [&](GroupBitmap& bitmap) { (this->*update)(bitmap, group.second); };
      if (Status status = co_await update_bitmap(group.first, apply_update); !status) {
        co_return status;
      }
    }
    co_return {};
  }

  void mark_suspects(GroupBitmap& bitmap, ExtentList& extents) {
    for (const VolumeExtent extent : extents) {
      bitmap.mark_if_allocated(geometry_.get_bit(extent));
    }
  }

  void erase_refuted_suspects(GroupBitmap& bitmap, ExtentList& extents) {
    std::erase_if(extents, [&](VolumeExtent extent) {
      if (find_inconsistency(extent, ExtentProblem::leaked) == nullptr) {
        return true;
      }
      const bool is_marked = bitmap.is_marked(geometry_.get_bit(extent));
      if (!is_marked && extent < store_.get_geometry().extent_count) {
        unmarked_suspects_.push_back(extent);
      }
      return !is_marked;
    });
  }

  void free_bits(GroupBitmap& bitmap, ExtentList& extents) {
    for (const VolumeExtent extent : extents) {
      bitmap.free(geometry_.get_bit(extent));
    }
  }

  const ExtentInconsistency* find_inconsistency(VolumeExtent extent, ExtentProblem problem) const {
    const auto found = findings_.inconsistencies.find(extent);
    return found != findings_.inconsistencies.end() && found->second.problem == problem
               ? &found->second
               : nullptr;
  }

  // The substitute of a lost bitmap also has bits beyond the end of the volume.
  ExtentList list_leaks_in_volume() const {
    ExtentList extents;
    const uint32_t extent_count = store_.get_geometry().extent_count;
    for (const auto& [group, leaked] : leaks_) {
      std::ranges::copy_if(leaked, std::back_inserter(extents),
                           [extent_count](VolumeExtent extent) { return extent < extent_count; });
    }
    return extents;
  }

  Task<Status> allocate_used_extents() {
    for (const auto& [extent, inconsistency] : findings_.inconsistencies) {
      if (inconsistency.problem != ExtentProblem::wrongly_free || !inconsistency.is_proven) {
        continue;
      }
      const uint32_t bit = geometry_.get_bit(extent);
      const auto set_bit = [bit](GroupBitmap& bitmap) { bitmap.set(bit); };
      if (Status status = co_await update_bitmap(geometry_.get_group(extent), set_bit); !status) {
        co_return status;
      }
    }
    co_return {};
  }

  Task<Status> find_unmapped_data() {
    if (map_versions_.empty()) {
      co_return {};
    }
    ExtentList extents = list_leaks_in_volume();
    extents.insert(extents.end(), unmarked_suspects_.begin(), unmarked_suspects_.end());
    co_return co_await for_each_index(extents.size(), extent_read_concurrency, [&](uint64_t index) {
      return inspect_extent(extents[index]);
    });
  }

  Task<Status> inspect_extent(VolumeExtent extent) {
    if (has_unmapped_data_) {
      co_return {};
    }
    Bytes data(extent_size);
    const Status status = co_await await_callback<Status>([&](auto done) {
      store_.get_volume().read(geometry_.get_address(extent), 0, data, std::move(done));
    });
    // An unreadable block is data too.
    has_unmapped_data_ |= !status || data != zero_extent_;
    co_return {};
  }

  Task<Status> restore_maps() {
    for (const auto& [block, version] : map_versions_) {
      Result<BlockPin> pin = co_await store_.pin_block(block, LockMode::exclusive);
      Status status = pin ? Status{} : forward_error(pin);
      // A deletion or a shrink may have discarded the block.
      if (pin && get_block_version(pin->get_bytes()) == version) {
        status = co_await restore_map(*pin);
      } else if (pin && is_block_damaged(pin->get_bytes())) {
        status = make_new_damage_error(block);  // The next repair needs the leaked extents.
      }
      if (!status) {
        co_return status;
      }
    }
    co_return {};
  }

  Task<Status> restore_map(BlockPin& pin) {
    const MapPosition position = get_map_position(pin.get_block());
    const uint64_t size = findings_.slot_sizes[position.slot];
    // The flags of an earlier loss are gone with a lost block, and have left no unmapped data.
    // Above a parent, a lost opaque flag or a lost extent of zeros would show the parent's data.
    const bool is_lost = get_block_state(pin.get_bytes()) == BlockState::lost;
    Result<bool> are_holes_lost =
        has_unmapped_data_ || findings_.child_slots.contains(position.slot);
    if (!*are_holes_lost && is_lost) {
      are_holes_lost = co_await has_recorded_loss(store_, position);
    }
    if (!are_holes_lost) {
      co_return forward_error(are_holes_lost);
    }
    MapEntries entries{};
    for (uint32_t index = 0; index < entries.size(); ++index) {
      const uint64_t disk_extent = position.first_extent + index;
      if (disk_extent * extent_size >= size) {
        break;
      }
      entries[index] = get_stored_map_entry(pin.get_bytes(), index);
      if (entries[index] == 0 ? *are_holes_lost : is_mapped_twice(entries[index])) {
        has_dropped_mappings_ |= std::exchange(entries[index], lost_entry_flag) != 0;
        Status status = co_await reset_overwrite_mask(store_, position.slot, disk_extent, size);
        if (!status) {
          co_return status;
        }
      }
    }
    const bool has_lost_data = std::ranges::any_of(entries, is_entry_lost);
    if (has_lost_data) {
      if (Status status = co_await record_loss(store_, position); !status) {
        co_return status;
      }
    }
    store_.replace_value(pin, entries);
    report_.actions.push_back(fmt::format("restored {} {} lost data",
                                          describe_metadata_block(pin.get_block()),
                                          has_lost_data ? "with" : "without"));
    co_return {};
  }

  // P8: the extent's data may be that of either disk.
  bool is_mapped_twice(MapEntry entry) const {
    const ExtentInconsistency* inconsistency =
        find_inconsistency(get_mapping(entry) - 1, ExtentProblem::mapped_twice);
    return inconsistency != nullptr && inconsistency->is_proven;
  }

  Task<Status> free_leaks() {
    const ExtentList extents = list_leaks_in_volume();
    for (std::span<const VolumeExtent> rest = extents; !rest.empty();) {
      const auto batch = rest.first(std::min<size_t>(rest.size(), max_batch_size));
      co_await store_.zero_extents(ExtentList(batch.begin(), batch.end()));
      store_.release_extent_locks(batch);
      rest = rest.subspan(batch.size());
    }
    if (!extents.empty()) {
      report_.actions.push_back(fmt::format("freed {} leaked extents", extents.size()));
    }
    co_return co_await update_leak_bitmaps(&ExtentRepair::free_bits);
  }

  MetadataStore& store_;
  Catalog& catalog_;
  Reservations& reservations_;
  Cancellation cancellation_;
  RepairReport& report_;
  VolumeGeometry geometry_;  // For addresses only; growth does not change them.
  Bytes zero_extent_ = Bytes(extent_size);
  std::map<BlockIndex, uint64_t> map_versions_;  // Of the damaged map blocks.
  MetadataFindings findings_;                    // Of the last scan.
  std::map<GroupIndex, ExtentList> leaks_;
  // Both scans suspect them. The loss of their bitmap, too, may have cleared their marks.
  ExtentList unmarked_suspects_;
  bool has_unmapped_data_ = false;
  bool has_dropped_mappings_ = false;
};

}  // namespace

Task<Status> repair_extents(MetadataStore& store, Catalog& catalog, Reservations& reservations,
                            std::vector<BlockIndex> map_blocks, Cancellation cancellation,
                            RepairReport& report) {
  ExtentRepair repair(store, catalog, reservations, cancellation, report);
  const Status status = co_await repair.run_repair(std::move(map_blocks));
  if (!status || !repair.has_dropped_mappings()) {
    co_return status;
  }
  // An extent that was mapped twice may have lost both mappings.
  co_return co_await repair_extents(store, catalog, reservations, {}, std::move(cancellation),
                                    report);
}

}  // namespace fencevol
