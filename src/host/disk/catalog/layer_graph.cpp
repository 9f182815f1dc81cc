#include "host/disk/catalog/layer_graph.h"

#include "host/disk/catalog/disk_name.h"
#include "host/disk/catalog/layer_chain.h"

namespace fencevol {

LayerGraph::LayerGraph(const std::vector<CatalogEntry>& entries) {
  for (const CatalogEntry& entry : entries) {
    set_entry(entry);
  }
}

void LayerGraph::set_entry(const CatalogEntry& entry) {
  remove_entry(entry.id);
  entries_[entry.id] = entry;
  if (entry.layer) {
    heads_.emplace(entry.layer->head_id, entry.id);
    children_.emplace(entry.layer->parent_id, entry.id);
    owned_.emplace(entry.layer->owner_id, entry.id);
  }
}

void LayerGraph::remove_entry(uint64_t id) {
  if (const auto node = entries_.extract(id)) {
    heads_.erase({node.mapped().get_head_id(), id});
    children_.erase({node.mapped().get_parent_id(), id});
    owned_.erase({node.mapped().get_owner_id(), id});
  }
}

const CatalogEntry* LayerGraph::find_entry(uint64_t id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : &found->second;
}

std::string LayerGraph::get_export_name(const CatalogEntry& entry) const {
  const CatalogEntry* disk = find_entry(entry.get_owner_id());
  return entry.is_snapshot() && disk != nullptr
             ? fmt::format("{}@{}", disk->name, get_snapshot_name(entry.name))
             : entry.name;
}

std::vector<uint64_t> LayerGraph::list_chain(const CatalogEntry& entry) const {
  std::vector<uint64_t> layer_ids;
  // The limit ends a cycle.
  for (uint64_t id = entry.get_head_id(); id != 0 && layer_ids.size() <= max_layer_count;) {
    layer_ids.push_back(id);
    const CatalogEntry* layer = find_entry(id);
    id = layer == nullptr ? 0 : layer->get_parent_id();
  }
  return layer_ids;
}

const CatalogEntry* LayerGraph::find_only_child(const CatalogEntry& layer) const {
  const std::vector<uint64_t> child_ids = list_children(layer.id);
  if (is_head(layer.id) || child_ids.size() != 1 || child_ids.front() == layer.id) {
    return nullptr;
  }
  return find_entry(child_ids.front());
}

const CatalogEntry* LayerGraph::find_merge_child(const CatalogEntry& layer) const {
  const CatalogEntry* child = find_only_child(layer);
  return child != nullptr && child->get_owner_id() == layer.get_owner_id() ? child : nullptr;
}

const CatalogEntry* LayerGraph::find_clone_child(const CatalogEntry& layer) const {
  const CatalogEntry* owner = find_entry(layer.get_owner_id());
  const CatalogEntry* child =
      owner != nullptr && owner->is_deleted ? find_only_child(layer) : nullptr;
  return child != nullptr && child->get_owner_id() != owner->id ? child : nullptr;
}

LayerGraph LayerGraph::extract_owners(const std::vector<uint64_t>& owner_ids) const {
  std::set<uint64_t> ids(owner_ids.begin(), owner_ids.end());
  for (const uint64_t owner_id : owner_ids) {
    for (const uint64_t id : list_owned_layers(owner_id)) {
      const CatalogEntry& layer = entries_.at(id);
      ids.insert({id, layer.get_parent_id()});
      for (const std::vector<uint64_t>& related :
           {list_chain(layer), list_children(id), list_ids(heads_, id)}) {
        ids.insert(related.begin(), related.end());
      }
    }
  }
  LayerGraph graph;
  for (const uint64_t id : ids) {
    if (const CatalogEntry* entry = find_entry(id)) {
      graph.set_entry(*entry);
    }
  }
  return graph;
}

std::vector<uint64_t> LayerGraph::list_ids(const References& references, uint64_t referenced_id) {
  std::vector<uint64_t> ids;
  for (auto next = references.lower_bound({referenced_id, 0});
       next != references.end() && next->first == referenced_id; ++next) {
    ids.push_back(next->second);
  }
  return ids;
}

}  // namespace fencevol
