// Verifies the catalog, headers, maps, reservations and bitmaps while hosts keep changing them.
#pragma once

#include <map>
#include <set>

#include "host/disk/allocation/reservations.h"
#include "host/disk/catalog/catalog.h"

namespace fencevol {

enum class ExtentProblem : uint8_t { leaked, mapped_twice, reserved_twice, wrongly_free };

struct ExtentInconsistency {
  ExtentProblem problem{};
  bool is_proven = false;  // Otherwise a free during the scan may explain it.
};

struct MetadataFindings {
  DiskCheckReport report;  // Without the inconsistencies.
  std::map<VolumeExtent, ExtentInconsistency> inconsistencies;
  std::map<uint32_t, uint64_t> slot_sizes;  // For each disk's slot, where its mappings end.
  std::set<uint32_t> child_slots;           // Their layers have a parent.
  // For each layer with lost data, the disks and snapshots that read it.
  std::map<uint64_t, std::vector<std::string>> lost_layers;
  std::vector<BlockIndex> damaged_blocks;  // Bitmaps, batches, and maps within `slot_sizes`.
};

Task<Result<MetadataFindings>> scan_disk_metadata(MetadataStore& store, Catalog& catalog,
                                                  Reservations& reservations,
                                                  Cancellation cancellation = {});

// As DiskManager::locate_data_blocks().
Task<Result<std::vector<LostData>>> find_block_ranges(MetadataStore& store, Catalog& catalog,
                                                      Reservations& reservations,
                                                      std::vector<DataBlocks> blocks,
                                                      Cancellation cancellation);

// Reports only proven problems. Fails with ErrorCode::busy if concurrent frees keep it from either
// proving or refuting an inconsistency.
Task<Result<DiskCheckReport>> check_disk_metadata(MetadataStore& store, Catalog& catalog,
                                                  Reservations& reservations,
                                                  Cancellation cancellation = {});

}  // namespace fencevol
