// `check --repair`: makes every damaged metadata block intact while the hosts keep working.
//
// Each write leaves a state that is safe to use and that another repair can finish.
#pragma once

#include "host/disk/access/writer_gate.h"
#include "host/disk/catalog/disk_maintenance.h"
#include "host/disk/repair/foreign_data.h"

namespace fencevol {

class MetadataRepair {
 public:
  MetadataRepair(MetadataStore& store, Catalog& catalog, Reservations& reservations,
                 ExtentStamps& stamps, ForeignData& foreign_data, ClientSummaryStore& summaries,
                 DiskMaintenance& maintenance, WriterTable& writers)
      : store_(store),
        catalog_(catalog),
        reservations_(reservations),
        stamps_(stamps),
        foreign_data_(foreign_data),
        summaries_(summaries),
        maintenance_(maintenance),
        writers_(writers) {}

  // As DiskManager::repair_metadata().
  Task<Result<RepairReport>> run_repair(RepairOptions options, Cancellation cancellation);

 private:
  Task<Status> rewrite_cached_block(BlockIndex block, RepairReport& report);
  Task<Status> rebuild_metadata(const RepairOptions& options, Cancellation cancellation,
                                RepairReport& report);
  // Rewrites a mirrored block that is intact. Otherwise adds a map block to `map_blocks`, leaves
  // others to CatalogRepair, and resets the rest.
  Task<Status> prepare_block(BlockIndex block, std::vector<BlockIndex>& map_blocks,
                             size_t& rewritten_count, RepairReport& report);
  Task<Status> reset_block(BlockIndex block);
  Task<Status> mark_all_unwritten_maps(std::vector<BlockIndex>& map_blocks);
  Task<Status> mark_unwritten_maps(CatalogEntry entry, std::vector<BlockIndex>& map_blocks);
  // Returns the layers of the disk or snapshot `name`, from its head.
  Task<Result<std::vector<CatalogEntry>>> lock_layers(AdvisoryLockGuard& lock, LayerChain& chain,
                                                      std::string name, Cancellation cancellation);
  Task<Status> accept_disk(std::string name, Cancellation cancellation, RepairReport& report);
  Task<Status> record_content_change(std::string name, Cancellation cancellation);
  Task<Status> zero_lost_data(const std::vector<std::string>& names, Cancellation cancellation,
                              RepairReport& report);

  MetadataStore& store_;
  Catalog& catalog_;
  Reservations& reservations_;
  ExtentStamps& stamps_;
  ForeignData& foreign_data_;
  ClientSummaryStore& summaries_;
  DiskMaintenance& maintenance_;
  WriterTable& writers_;
};

}  // namespace fencevol
