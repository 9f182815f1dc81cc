// Frees the layers that no name needs, and merges those that only one other layer needs. It stores
// no state, so any host can continue after a crash.
#pragma once

#include "host/disk/catalog/layer_graph.h"
#include "host/disk/catalog/layer_merge.h"
#include "host/disk/repair/foreign_data.h"

namespace fencevol {

// Frees [begin, end) of one layer, which is beyond the end of every name that reads the layer.
Task<Status> discard_layer_range(DiskIo& io, uint64_t layer_id, uint64_t begin, uint64_t end,
                                 const Cancellation& cancellation = no_cancellation);

inline AdvisoryLock make_maintenance_lock(uint64_t disk_id) {
  return {.resource = get_maintenance_resource(disk_id), .mode = LockMode::exclusive};
}

class LayerCollector {
 public:
  LayerCollector(const LayerContext& context, ForeignData& foreign_data)
      : context_(context), foreign_data_(foreign_data) {}

  // Also collects the templates that the owners no longer need. The caller holds no maintenance
  // lock. A merge that fails is only logged: it leaves every name intact, and is repeated later.
  Task<Status> collect_layers(std::set<uint64_t> owner_ids) {
    return collect_layers(std::move(owner_ids), /*skipped_ids=*/nullptr);
  }
  // The same for every owner that `entries` shows to need it. It skips those whose maintenance
  // lock is taken, and adds their ids to `skipped_ids`.
  Task<Status> collect_all_layers(const std::vector<CatalogEntry>& entries,
                                  std::set<uint64_t>& skipped_ids);
  // Call it periodically. Repeats the merges and truncations that have lacked the evidence of I26,
  // a lock, or time.
  Task<> resume_deferred_merges();

 private:
  using OwnerLocks = std::map<uint64_t, AdvisoryLockGuard>;

  // Without `skipped_ids`, it waits for the locks that are taken. With it, no command needs the
  // merges, so they are optional.
  Task<Status> collect_layers(std::set<uint64_t> owner_ids, std::set<uint64_t>* skipped_ids);
  // Moves the ids whose locks are free from `owner_ids` to `locks`. With `may_wait`, and if there
  // is none, it waits for one.
  Task<Status> lock_owners(std::set<uint64_t>& owner_ids, OwnerLocks& locks, bool may_wait);
  Task<Status> collect_and_unlock(LayerGraph& graph, OwnerLocks::value_type& owner,
                                  MergeOptions options, std::set<uint64_t>& template_ids);
  // Sets `graph` to the part of the catalog that concerns `owner_ids`.
  Task<Status> scan_layers(const std::vector<uint64_t>& owner_ids, LayerGraph& graph);
  // Merges the layers of the deleted disk `owner_id`, whose lock the caller holds, into the clone.
  Task<Status> merge_into_clone(uint64_t owner_id, uint64_t clone_id,
                                std::set<uint64_t>& template_ids);
  // These require the owner's maintenance lock, and keep `graph` current. `clone_id` is zero, or a
  // clone whose lock is held too.
  Task<Status> collect_owner(LayerGraph& graph, uint64_t owner_id, uint64_t clone_id,
                             MergeOptions options, std::set<uint64_t>& template_ids);
  Task<Status> truncate_layer(LayerGraph& graph, CatalogEntry entry);
  Task<Status> merge_layer(LayerGraph& graph, CatalogEntry parent, CatalogEntry child,
                           MergeOptions options);
  void defer_collection(const CatalogEntry& layer);
  Task<Status> remove_layer(LayerGraph& graph, CatalogEntry entry);
  Task<Status> update_entry(LayerGraph& graph, CatalogEntry entry);

  const LayerContext context_;
  ForeignData& foreign_data_;
  TaskLimiter scan_limiter_{4};  // Each scan holds a copy of the whole catalog.
  CopyLimiters copy_limiters_{MergeSpace(context_.store)};
  std::set<uint64_t> deferred_owner_ids_;  // After this epoch, RecoveryCleanup finds them.
};

}  // namespace fencevol
