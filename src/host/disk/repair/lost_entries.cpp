#include "host/disk/repair/lost_entries.h"

#include "host/disk/catalog/disk_name.h"
#include "host/disk/catalog/layer_chain.h"
#include "host/disk/layout.h"

namespace fencevol {
namespace {

bool is_descendant(const LayerGraph& graph, const CatalogEntry& layer, uint64_t ancestor_id) {
  const std::vector<uint64_t> ancestor_ids =
      graph.list_chain({.layer = LayerRecord{.head_id = layer.id}});
  return std::ranges::count(ancestor_ids, ancestor_id) != 0;
}

bool is_orphan(const LayerGraph& graph, const CatalogEntry& entry) {
  return entry.layer && entry.layer->size != 0 && !graph.is_needed(entry.id);
}

bool is_owner(const LayerGraph& graph, const LostSlot& slot) {
  return !graph.list_owned_layers(slot.id).empty();
}

// Only the layers of a disk have its other layers as their heads, or as the parents of its
// snapshots. The parent of a clone's own layer has another owner.
uint64_t find_owner_id(const LayerGraph& graph, uint64_t id) {
  for (const auto& [other_id, other] : graph.get_entries()) {
    if (other.get_head_id() == id ||
        (other.get_parent_id() == id && other.get_owner_id() != other_id)) {
      return other.get_owner_id();
    }
  }
  return id;
}

// A layer maps nothing beyond the size of any name or layer above it.
uint64_t find_layer_size(const LayerGraph& graph, const LostSlot& slot) {
  std::optional<uint64_t> size;
  for (const auto& [id, other] : graph.get_entries()) {
    if (other.get_head_id() == slot.id) {
      size = std::min(size.value_or(UINT64_MAX), std::max(other.size, other.cleanup_limit));
    } else if (other.get_parent_id() == slot.id) {
      size = std::min(size.value_or(UINT64_MAX), other.get_layer_size());
    }
  }
  return size.value_or(slot.map_size);
}

// The layers of one owner form a tree, and only its root can have a template as its parent.
void derive_parent(const LayerGraph& graph, bool is_only_loss, DerivedEntry& derived) {
  std::vector<uint64_t> own_ids;
  bool has_template = false;
  for (const auto& [id, other] : graph.get_entries()) {
    if (!other.layer || other.layer->size == 0 || is_descendant(graph, other, derived.entry.id)) {
      continue;
    }
    if (other.get_owner_id() == derived.entry.get_owner_id()) {
      own_ids.push_back(id);
    } else {
      // The temporary clone of an import leaves no mark, but its parent is a snapshot's head.
      has_template |= other.layer->was_cloned || !graph.list_children(id).empty();
    }
  }
  if (derived.entry.get_owner_id() == derived.entry.id) {
    own_ids.clear();  // A disk's own layer is its oldest.
  }
  derived.is_parent_unknown =
      !is_only_loss || own_ids.size() > 1 || (own_ids.empty() && has_template);
  if (!derived.is_parent_unknown && !own_ids.empty()) {
    derived.entry.layer->parent_id = own_ids.front();
  }
}

// The head is an orphan. So is the other head of an interrupted rollback or import, and so is the
// parent of another lost layer.
void derive_head(const LayerGraph& graph, bool is_other_layer_lost, DerivedEntry& derived) {
  CatalogEntry& disk = derived.entry;
  std::vector<CatalogEntry> heads;
  bool has_snapshot = false;
  bool has_other_layer = false;
  for (const uint64_t id : graph.list_owned_layers(disk.id)) {
    const CatalogEntry& layer = *graph.find_entry(id);
    has_snapshot |= layer.is_snapshot();
    has_other_layer |= layer.layer->size != 0;
    if (is_orphan(graph, layer)) {
      heads.push_back(layer);
    }
    disk.size = std::max({disk.size, layer.size, layer.layer->size});
  }
  if (!has_other_layer && !graph.is_needed(disk.id) && disk.layer->size != 0) {
    heads.push_back(disk);
  }
  if (is_other_layer_lost || heads.size() > 1 || (heads.empty() && has_snapshot)) {
    derived.is_head_unknown = true;
    disk.size = std::max<uint64_t>(disk.size, extent_size);
    disk.layer->head_id = 0;
  } else if (heads.empty()) {
    disk.delete_layered_name();
  } else {
    disk.size = heads.front().layer->size;
    disk.layer->head_id = heads.front().id;
  }
}

bool is_slot_used(const LostSlot& slot) {
  return slot.is_open || slot.map_size != 0;
}

bool may_be_layer(const LostSlot& slot) {
  return is_slot_used(slot) && !slot.predates_layers;
}

// Returns nothing for a slot that has no data, and that nothing uses.
std::optional<DerivedEntry> derive_entry(const LayerGraph& graph, const LostSlot& slot,
                                         const std::vector<LostSlot>& slots) {
  const bool is_needed = graph.is_needed(slot.id);
  const bool is_disk = !is_needed && !is_owner(graph, slot) && is_slot_used(slot);
  if (!is_disk && !is_needed && !is_owner(graph, slot) && !slot.is_in_open_chain) {
    return std::nullopt;
  }
  const uint64_t size = std::max<uint64_t>(find_layer_size(graph, slot), is_disk ? extent_size : 0);
  DerivedEntry derived{{.id = slot.id, .size = size}};
  CatalogEntry& entry = derived.entry;
  // No other entry shows that two lost slots were a layer and its parent.
  derived.may_be_older_layer =
      is_disk && may_be_layer(slot) && std::ranges::count_if(slots, may_be_layer) > 1;
  const auto has_layer = [](const auto& element) { return element.second.layer.has_value(); };
  if (is_disk && !derived.may_be_older_layer &&
      std::ranges::none_of(graph.get_entries(), has_layer)) {
    return derived;
  }
  // P8: the slot of an entry with a LayerRecord is not reused while an open chain has it.
  entry.layer = {.head_id = slot.id,
                 .owner_id = is_owner(graph, slot) ? slot.id : find_owner_id(graph, slot.id),
                 .size = size,
                 .was_cloned = !is_disk};
  if (size != 0) {
    derive_parent(graph, slots.size() == 1, derived);
  }
  if (is_owner(graph, slot)) {
    const auto is_layer = [&](const LostSlot& other) { return !is_owner(graph, other); };
    derive_head(graph, std::ranges::any_of(slots, is_layer), derived);
  } else if (!is_disk) {
    entry.delete_layered_name();
  }
  if (entry.get_owner_id() != entry.id) {
    entry.name = make_snapshot_entry_name(entry.get_owner_id(), "");
  }
  return derived;
}

}  // namespace

DerivedCatalog derive_lost_entries(const LayerGraph& graph, const std::vector<LostSlot>& slots) {
  DerivedCatalog catalog;
  if (slots.empty()) {
    return catalog;
  }
  LayerGraph repaired = graph;
  for (const LostSlot& slot : slots) {
    if (std::optional<DerivedEntry> derived = derive_entry(graph, slot, slots)) {
      // The parent of a lost snapshot's entry has the content of that snapshot, so it gets a name.
      CatalogEntry unlinked = derived->entry;
      if (unlinked.layer) {
        unlinked.layer->parent_id = 0;
      }
      repaired.set_entry(unlinked);
      catalog.entries.insert(
          is_owner(graph, slot) ? catalog.entries.begin() : catalog.entries.end(), *derived);
    }
  }
  for (const auto& [id, entry] : repaired.get_entries()) {
    if (is_orphan(repaired, entry)) {
      catalog.orphans.push_back(entry);
    }
  }
  return catalog;
}

}  // namespace fencevol
