// Creates, deletes, rolls back to and clones snapshots. Each holds the maintenance locks of the
// snapshots' disks. models/snapshots.pml checks the creation.
#pragma once

#include "host/disk/catalog/disk_maintenance.h"
#include "host/disk/catalog/disk_name.h"

namespace fencevol {

class SnapshotMaintenance {
 public:
  SnapshotMaintenance(const LayerContext& context, DiskMaintenance& maintenance,
                      LayerCollector& collector, ForeignData& foreign_data)
      : context_(context),
        catalog_(context.catalog),
        volume_(context.store.get_volume()),
        maintenance_(maintenance),
        collector_(collector),
        foreign_data_(foreign_data) {}

  Task<Result<SnapshotCreation>> create_snapshots(CreateSnapshotsRequest request,
                                                  Cancellation cancellation);
  Task<Status> delete_snapshots(DeleteSnapshotsRequest request, Cancellation cancellation);
  Task<Status> roll_back_disks(RollBackRequest request, Cancellation cancellation);
  Task<Status> clone_snapshot(CloneRequest request, Cancellation cancellation);
  Task<Status> import_difference(ImportDifferenceRequest request, Cancellation cancellation);

 private:
  // One DISK@SNAPSHOT of a request.
  struct Operand {
    std::string get_text() const { return name.disk + "@" + name.snapshot; }

    SnapshotName name;
    CatalogEntry disk;
    std::optional<CatalogEntry> snapshot;  // Empty if it does not exist.
    AdvisoryLockGuard maintenance_lock;    // Only one operand of each disk has it.
    std::array<AdvisoryLockGuard, 2> open_locks;
    // These three are for a creation.
    std::optional<uint64_t> content_id;
    std::unique_ptr<OpenDiskTable::Reference> reference;
    std::optional<LayerChain> new_chain;  // Set once the catalog has the new head.
  };
  using Operands = std::list<Operand>;
  using Step = Task<Status> (SnapshotMaintenance::*)(Operand&);

  enum class Requirement : uint8_t { none, disks, snapshots };

  // Appends the operands by disk id, with their entries as read under the locks. With
  // Requirement::none it omits those whose disk does not exist.
  Task<Status> lock_operands(Operands& operands, std::vector<std::string> texts,
                             Requirement requirement, Cancellation cancellation);
  Task<Status> read_snapshot(Operand& operand);
  Task<Status> run_step(Operands& operands, Step step);
  static Status check_disks_differ(const Operands& operands);
  // Releases the operands' locks first.
  Task<Status> collect_layers(Operands& operands);

  Task<Result<SnapshotCreation>> try_create_snapshots(Operands& operands, bool may_exist,
                                                      Cancellation cancellation);
  static void release_disks(Operands& operands);
  Task<std::vector<std::string>> find_open_hosts(Operands& operands);
  Task<Status> append_if_open(HostId host, uint64_t disk_id, std::set<std::string>& hosts);
  Task<Status> claim_snapshot_names(NameLocks& locks, std::vector<std::string> texts,
                                    Cancellation cancellation);
  Task<Status> open_disk(Operand& operand);
  Task<Status> add_layer_record(CatalogEntry& disk);
  static Status check_layer_count(const CatalogEntry& disk, const LayerChain& chain);
  // Returns the entry of a snapshot with the head and the size of `source`.
  Task<Result<CatalogEntry>> make_snapshot_entry(const Operand& operand, CatalogEntry source,
                                                 uint64_t content_id);
  Task<Status> add_pending_snapshot(Operand& operand);
  Task<Status> drain_disk(Operand& operand);
  Task<Status> publish_snapshot(Operand& operand);
  // Adds an empty layer for `disk`, which is not its head yet.
  Task<Status> insert_layer(const CatalogEntry& disk, CatalogEntry& layer);

  Task<Status> exclude_snapshot_clients(Operand& operand);
  Task<Status> delete_snapshot(Operand& operand);
  Task<Status> exclude_disk_clients(Operand& operand);
  Task<Status> roll_back_disk(Operand& operand);
  // Requires that the disk's clients are excluded.
  Task<Status> replace_head(CatalogEntry& disk, uint64_t head_id, uint64_t size);
  Task<Status> mark_layers_cloned(CatalogEntry snapshot);
  Task<Status> erase_existing_clones(std::vector<std::string>& names, uint64_t layer_id);

  // Also excludes the clients of the operand's disk.
  Task<Result<CatalogEntry>> find_import_base(Operand& operand,
                                              const ImportDifferenceRequest& request);
  Task<Status> check_disk_equals_base(CatalogEntry disk, CatalogEntry base, std::string base_text);
  Task<Status> adopt_layer(Operand& operand, CatalogEntry layer, uint64_t content_id);

  const LayerContext context_;
  Catalog& catalog_;
  Volume& volume_;
  DiskMaintenance& maintenance_;
  LayerCollector& collector_;
  ForeignData& foreign_data_;
};

}  // namespace fencevol
