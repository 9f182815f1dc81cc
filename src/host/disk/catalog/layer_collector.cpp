#include "host/disk/catalog/layer_collector.h"

#include "base/counters.h"
#include "base/log.h"
#include "host/disk/catalog/layer_usage.h"
#include "host/disk/layers/trim_masks.h"
#include "host/disk/redundancy.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// Concurrent owners share their commits.
constexpr size_t owner_concurrency = 64;
// No command has asked for a merge into a clone, so it holds the clone's lock for this long at
// most.
constexpr Duration clone_merge_timeout = 2s;

bool is_abandoned_snapshot(const CatalogEntry& entry) {
  return entry.is_snapshot() && entry.layer->is_pending;
}

bool needs_truncation(const LayerGraph& graph, const CatalogEntry& entry) {
  return !graph.is_needed(entry.id) && entry.layer->size != 0;
}

// A disk's entry is the last to go, so a layer without its owner is evidence of lost metadata.
bool needs_removal(const LayerGraph& graph, const CatalogEntry& entry) {
  return entry.is_deleted && entry.layer->size == 0 && !graph.is_needed(entry.id) &&
         (entry.id != entry.get_owner_id() || graph.list_owned_layers(entry.id).size() == 1);
}

// A lost entry takes its references with it, so the layers below it only seem to be unneeded.
bool has_lost_entry(const LayerGraph& graph, uint64_t owner_id) {
  const auto is_chain_broken = [&graph](uint64_t id) {
    const std::vector<uint64_t> chain = graph.list_chain(*graph.find_entry(id));
    return !chain.empty() && !graph.has_layer(chain.back());
  };
  return !graph.has_layer(owner_id) ||
         std::ranges::any_of(graph.list_owned_layers(owner_id), is_chain_broken);
}

// I26: a store that has missed a rollback still reads the disk through `layer`. Without that
// layer's blocks it shows the parent's, which are the rollback's content only if the head has that
// parent too.
Task<Status> confirm_truncation(MetadataStore& store, const LayerGraph& graph, CatalogEntry layer) {
  const CatalogEntry& disk = *graph.find_entry(layer.get_owner_id());
  const CatalogEntry* head = graph.find_entry(disk.get_head_id());
  if (disk.is_deleted || head == nullptr || head->get_parent_id() == layer.get_parent_id()) {
    co_return {};
  }
  const NodeContext& node = store.get_context();
  const Status status =
      co_await confirm_redundancy(node, store.get_volume(), node.node.settings.lease_timeout);
  if (status) {
    co_return {};
  }
  const Result<bool> is_empty = co_await is_layer_empty(store, layer.id, layer.layer->size);
  co_return is_empty.value_or(false) ? Status{} : status;
}

// The trim masks are advisory, so no other failure of theirs stops a merge.
bool is_refused(const Status& mask_status) {
  return !mask_status && mask_status.error().code == ErrorCode::busy;
}

template <class Predicate>
std::optional<CatalogEntry> find_owned_layer(const LayerGraph& graph, uint64_t owner_id,
                                             Predicate predicate) {
  for (const uint64_t id : graph.list_owned_layers(owner_id)) {
    if (predicate(*graph.find_entry(id))) {
      return *graph.find_entry(id);
    }
  }
  return std::nullopt;
}

}  // namespace

Task<Status> discard_layer_range(DiskIo& io, uint64_t layer_id, uint64_t begin, uint64_t end,
                                 const Cancellation& cancellation) {
  if (begin >= end) {
    co_return {};
  }
  DiskWriteState disk = io.create_write_state(layer_id);
  disk.is_truncating = true;
  const Status status = co_await io.zero(disk, begin, end - begin, true, cancellation);
  io.get_map().record_dependency(disk, layer_id, {begin, end - begin});
  co_await await_callback([&](auto done) { io.flush(disk, std::move(done)); });
  co_return status;
}

Task<Status> LayerCollector::collect_all_layers(const std::vector<CatalogEntry>& entries,
                                                std::set<uint64_t>& skipped_ids) {
  const LayerGraph graph(entries);
  std::set<uint64_t> owner_ids;
  for (const CatalogEntry& entry : entries) {
    if (entry.layer && (is_abandoned_snapshot(entry) || needs_truncation(graph, entry) ||
                        needs_removal(graph, entry) || graph.find_merge_child(entry) != nullptr ||
                        graph.find_clone_child(entry) != nullptr)) {
      owner_ids.insert(entry.get_owner_id());
    }
  }
  return collect_layers(std::move(owner_ids), &skipped_ids);
}

Task<> LayerCollector::resume_deferred_merges() {
  MetadataStore& store = context_.store;
  if (deferred_owner_ids_.empty() ||
      !co_await confirm_redundancy(store.get_context(), store.get_volume(),
                                   store.get_context().node.settings.lease_timeout)) {
    co_return;
  }
  increment_counter<"snapshot.merge_resumed">();
  const std::set<uint64_t> owner_ids = std::exchange(deferred_owner_ids_, {});
  const Status status = co_await collect_layers(owner_ids, &deferred_owner_ids_);
  if (is_unavailable(status)) {
    deferred_owner_ids_.insert(owner_ids.begin(), owner_ids.end());
  }
}

// A move or a merge can hold a lock for hours, so no other lock is held during a wait.
Task<Status> LayerCollector::lock_owners(std::set<uint64_t>& owner_ids, OwnerLocks& locks,
                                         bool may_wait) {
  if (owner_ids.size() > 1 || !may_wait) {
    for (const uint64_t id : std::exchange(owner_ids, {})) {
      if (!co_await locks[id].acquire(context_.store.get_volume(), make_maintenance_lock(id),
                                      false)) {
        locks.erase(id);
        owner_ids.insert(id);
      }
    }
  }
  if (!locks.empty() || !may_wait) {
    co_return {};
  }
  // The caller's change is committed, so the wait outlasts that caller.
  const uint64_t id = owner_ids.extract(owner_ids.begin()).value();
  co_return co_await context_.store.acquire_lock(locks[id], make_maintenance_lock(id),
                                                 no_cancellation);
}

Task<Status> LayerCollector::collect_and_unlock(LayerGraph& graph, OwnerLocks::value_type& owner,
                                                MergeOptions options,
                                                std::set<uint64_t>& template_ids) {
  Status status = co_await collect_owner(graph, owner.first, /*clone_id=*/0, options, template_ids);
  std::set<uint64_t> clone_ids;
  for (const uint64_t id : graph.list_owned_layers(owner.first)) {
    if (const CatalogEntry* child = graph.find_clone_child(*graph.find_entry(id))) {
      clone_ids.insert(child->get_owner_id());
    }
  }
  for (auto id = clone_ids.begin(); status && id != clone_ids.end(); ++id) {
    status = co_await merge_into_clone(owner.first, *id, template_ids);
  }
  owner.second.release();
  co_return status;
}

// I11: the clone's lock is only tried. Its holder may have changed the clone since the first scan.
Task<Status> LayerCollector::merge_into_clone(uint64_t owner_id, uint64_t clone_id,
                                              std::set<uint64_t>& template_ids) {
  AdvisoryLockGuard lock;
  if (!co_await lock.acquire(context_.store.get_volume(), make_maintenance_lock(clone_id), false)) {
    deferred_owner_ids_.insert(owner_id);
    co_return {};
  }
  const std::vector<uint64_t> owner_ids{owner_id, clone_id};
  LayerGraph graph;
  const Status status = co_await scan_limiter_.run_task(scan_layers(owner_ids, graph));
  if (!status || has_lost_entry(graph, clone_id)) {
    co_return status;
  }
  const MergeOptions options{
      .deadline = context_.store.get_context().loop.get_time() + clone_merge_timeout,
      .is_optional = true};
  co_return co_await collect_owner(graph, owner_id, clone_id, options, template_ids);
}

// Only the holder of an owner's lock adds a reference to one of its layers, so the scan finds all.
Task<Status> LayerCollector::collect_layers(std::set<uint64_t> owner_ids,
                                            std::set<uint64_t>* skipped_ids) {
  const std::set<uint64_t> named_ids = skipped_ids == nullptr ? owner_ids : std::set<uint64_t>{};
  Status result;
  while (!owner_ids.empty()) {
    OwnerLocks locks;
    if (Status status = co_await lock_owners(owner_ids, locks, skipped_ids == nullptr); !status) {
      co_return status;
    }
    if (skipped_ids != nullptr) {
      skipped_ids->merge(std::exchange(owner_ids, {}));
    }
    if (locks.empty()) {
      break;
    }
    std::vector<uint64_t> locked_ids;
    std::ranges::transform(locks, std::back_inserter(locked_ids), &OwnerLocks::value_type::first);
    LayerGraph graph;
    if (Status status = co_await scan_limiter_.run_task(scan_layers(locked_ids, graph)); !status) {
      co_return status;
    }
    std::vector<Status> statuses(locked_ids.size());
    std::ignore = co_await for_each_index(statuses.size(), owner_concurrency, [&](uint64_t index) {
      // I24: no command needs the merges of a deleted disk, or of a template that it has not named.
      const uint64_t id = locked_ids[index];
      const CatalogEntry* disk = graph.find_entry(id);
      const MergeOptions options{.is_optional = !named_ids.contains(id) ||
                                                (disk != nullptr && disk->is_deleted)};
      return store_result(collect_and_unlock(graph, *locks.find(id), options, owner_ids),
                          statuses[index]);
    });
    if (const auto failure = std::ranges::find_if(statuses, std::logical_not());
        failure != statuses.end()) {
      result = *failure;
    }
  }
  co_return result;
}

Task<Status> LayerCollector::scan_layers(const std::vector<uint64_t>& owner_ids,
                                         LayerGraph& graph) {
  const Result<std::vector<CatalogEntry>> entries = co_await context_.catalog.list_entries();
  co_return entries.map([&](const std::vector<CatalogEntry>& listed) {
    graph = LayerGraph(listed).extract_owners(owner_ids);
  });
}

Task<Status> LayerCollector::collect_owner(LayerGraph& graph, uint64_t owner_id, uint64_t clone_id,
                                           MergeOptions options, std::set<uint64_t>& template_ids) {
  if (has_lost_entry(graph, owner_id)) {
    co_return {};
  }
  Status status;
  std::set<uint64_t> kept_ids;
  const auto is_truncatable = [&](const CatalogEntry& entry) {
    return !kept_ids.contains(entry.id) && needs_truncation(graph, entry);
  };
  const auto find_child = [&](const CatalogEntry& entry) {
    const CatalogEntry* child = graph.find_clone_child(entry);
    return child != nullptr && child->get_owner_id() == clone_id && graph.is_needed(child->id)
               ? child
               : graph.find_merge_child(entry);
  };
  const auto is_mergeable = [&](const CatalogEntry& entry) {
    const CatalogEntry* child = find_child(entry);
    return !kept_ids.contains(entry.id) && child != nullptr && graph.is_needed(child->id);
  };
  while (status) {
    if (auto snapshot = find_owned_layer(graph, owner_id, is_abandoned_snapshot)) {
      increment_counter<"snapshot.pending_deleted">();
      snapshot->delete_layered_name();
      status = co_await update_entry(graph, *snapshot);
    } else if (const auto layer = find_owned_layer(graph, owner_id, is_truncatable)) {
      if (const Status evidence = co_await confirm_truncation(context_.store, graph, *layer);
          !evidence) {
        log_warning("layer {} of disk '{}' is freed later: {}", layer->id,
                    graph.find_entry(owner_id)->name, evidence.error().message);
        defer_collection(*layer);
        kept_ids.insert(layer->id);
        continue;
      }
      const CatalogEntry* parent = graph.find_entry(layer->get_parent_id());
      if (parent != nullptr && parent->get_owner_id() != owner_id) {
        template_ids.insert(parent->get_owner_id());
      }
      status = co_await truncate_layer(graph, *layer);
    } else if (const auto parent = find_owned_layer(graph, owner_id, is_mergeable)) {
      const Status merge_status =
          co_await merge_layer(graph, *parent, *find_child(*parent), options);
      if (!merge_status) {
        log_warning("layer {} of disk '{}' is merged later: {}", parent->id,
                    graph.find_entry(owner_id)->name, merge_status.error().message);
        kept_ids.insert(parent->id);
      }
    } else {
      break;
    }
  }
  std::vector<uint64_t> layer_ids = graph.list_owned_layers(owner_id);
  std::ranges::partition(layer_ids, [owner_id](uint64_t id) { return id != owner_id; });
  for (auto id = layer_ids.begin(); status && id != layer_ids.end(); ++id) {
    if (needs_removal(graph, *graph.find_entry(*id))) {
      status = co_await remove_layer(graph, *graph.find_entry(*id));
    }
  }
  co_return status;
}

Task<Status> LayerCollector::truncate_layer(LayerGraph& graph, CatalogEntry entry) {
  const uint64_t end = divide_round_up(entry.layer->size, extent_size) * extent_size;
  const Status status =
      co_await discard_layer_range(context_.io, entry.id, 0, end, context_.cancellation);
  if (!status) {
    co_return status;
  }
  std::ignore = co_await clear_trim_masks(context_.store, entry);
  increment_counter<"snapshot.layer_truncated">();
  entry.layer->size = 0;
  entry.layer->parent_id = 0;
  co_return co_await update_entry(graph, entry);
}

Task<Status> LayerCollector::merge_layer(LayerGraph& graph, CatalogEntry parent, CatalogEntry child,
                                         MergeOptions options) {
  // I23: foreign data must not be copied into an extent whose stamp is valid.
  Status status = co_await foreign_data_.recover_volume();
  if (status) {
    const Status mask_status =
        co_await inherit_trim_masks(context_.store, parent, child.id, options.is_optional);
    if (is_refused(mask_status)) {
      defer_collection(parent);
      co_return mask_status;
    }
    const MergeChild merge_child{child.id, child.get_owner_id(),
                                 graph.find_entry(child.get_owner_id())->get_head_id() == child.id};
    const MergeResult result =
        co_await merge_into_child(context_, copy_limiters_, parent, merge_child, options);
    status = result.status;
    if (result.is_deferred) {
      defer_collection(parent);
    }
  }
  if (!status) {
    co_return status;
  }
  child.layer->parent_id = parent.get_parent_id();
  // A dirty bitmap since an older snapshot of the same disk needs the blocks of zeros.
  if (const CatalogEntry* ancestor = graph.find_entry(parent.get_parent_id());
      ancestor == nullptr || ancestor->get_owner_id() != child.get_owner_id()) {
    status =
        co_await free_trimmed_blocks(context_.store, context_.catalog, child, options.is_optional);
    if (is_refused(status)) {
      defer_collection(parent);
      co_return status;
    }
    if (status = context_.cancellation.check_caller(); !status) {
      co_return status;
    }
  }
  // A scan that read the child before this, and the parent after its truncation, would miss the
  // reference to the grandparent, which can be another disk's template.
  AdvisoryLockGuard scan_lock;
  co_await context_.catalog.acquire_scan_lock(scan_lock, LockMode::exclusive);
  increment_counter<"snapshot.layer_merged">();
  co_return co_await update_entry(graph, child);
}

void LayerCollector::defer_collection(const CatalogEntry& layer) {
  increment_counter<"snapshot.merge_deferred">();
  deferred_owner_ids_.insert(layer.get_owner_id());
}

// P8: a disk that was open during a merge still has the empty layer in its chain.
Task<Status> LayerCollector::remove_layer(LayerGraph& graph, CatalogEntry entry) {
  AdvisoryLockGuard lock;
  if (!co_await lock.acquire(context_.store.get_volume(), get_layer_resource(entry.id),
                             LockMode::exclusive, false)) {
    increment_counter<"snapshot.layer_removal_deferred">();
    co_return {};
  }
  const Status status = co_await context_.catalog.remove_entry(entry);
  co_return status.map([&] { graph.remove_entry(entry.id); });
}

Task<Status> LayerCollector::update_entry(LayerGraph& graph, CatalogEntry entry) {
  const Status status = co_await context_.catalog.update_entry(entry);
  co_return status.map([&] { graph.set_entry(entry); });
}

}  // namespace fencevol
