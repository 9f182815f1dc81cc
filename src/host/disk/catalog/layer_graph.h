// The references between the entries of one scan of the catalog. A scan is not atomic, so they are
// exact only for the layers of owners whose maintenance lock is held throughout it.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "host/disk/catalog/catalog_entry.h"

namespace fencevol {

class LayerGraph {
 public:
  explicit LayerGraph(const std::vector<CatalogEntry>& entries = {});

  // Adds `entry`, or replaces the one with its id.
  void set_entry(const CatalogEntry& entry);
  void remove_entry(uint64_t id);

  const std::map<uint64_t, CatalogEntry>& get_entries() const { return entries_; }
  // Returns null if there is no such entry.
  const CatalogEntry* find_entry(uint64_t id) const;
  // Returns DISK or DISK@SNAPSHOT, for an entry that is not deleted.
  std::string get_export_name(const CatalogEntry& entry) const;
  // False also for an entry that a repair has rebuilt without its LayerRecord.
  bool has_layer(uint64_t id) const { return entries_.contains(id) && entries_.at(id).layer; }
  bool is_head(uint64_t layer_id) const { return !list_ids(heads_, layer_id).empty(); }
  std::vector<uint64_t> list_children(uint64_t id) const { return list_ids(children_, id); }
  // Only entries with a LayerRecord have an owner.
  std::vector<uint64_t> list_owned_layers(uint64_t id) const { return list_ids(owned_, id); }
  // Returns the layers of `entry` from its head. The last one has no entry if the chain is broken.
  std::vector<uint64_t> list_chain(const CatalogEntry& entry) const;

  bool is_needed(uint64_t id) const { return is_head(id) || !list_children(id).empty(); }
  // Returns the layer into which `layer` can be merged, or null.
  const CatalogEntry* find_merge_child(const CatalogEntry& layer) const;
  // The same for a layer of a deleted disk, whose only child belongs to a clone.
  const CatalogEntry* find_clone_child(const CatalogEntry& layer) const;
  // Returns the layers of `owner_ids`, their children, and the chains of those layers.
  LayerGraph extract_owners(const std::vector<uint64_t>& owner_ids) const;

 private:
  // Pairs of a referenced id and the id of the entry that has the reference.
  using References = std::set<std::pair<uint64_t, uint64_t>>;

  // Returns null if `layer` is a head, or has not exactly one child.
  const CatalogEntry* find_only_child(const CatalogEntry& layer) const;
  static std::vector<uint64_t> list_ids(const References& references, uint64_t referenced_id);

  std::map<uint64_t, CatalogEntry> entries_;
  References heads_;
  References children_;
  References owned_;
};

}  // namespace fencevol
