// Derives the entries whose catalog page and header are both lost from the references of the other
// entries. It links two layers only if no other link is possible.
#pragma once

#include "host/disk/catalog/layer_graph.h"

namespace fencevol {

struct LostSlot {
  uint64_t id = 0;        // The one that an entry or a client has for the slot, or else a new one.
  uint64_t map_size = 0;  // The end of its last map block that is not empty.
  bool is_open = false;   // A client uses it as a disk, or its header says that it is in use.
  bool is_in_open_chain = false;
  // Its header is intact, and was written by a release without entry copies and without layers.
  bool predates_layers = false;
};

struct DerivedEntry {
  CatalogEntry entry;  // The name of one that is its own owner is empty.
  // What its layer lacks may have been the data of a parent, so it is lost.
  bool is_parent_unknown = false;
  // `entry` is a disk without a head, so all of its data is lost.
  bool is_head_unknown = false;
  // `entry` becomes a disk, but may have been the parent of another lost entry.
  bool may_be_older_layer = false;
};

struct DerivedCatalog {
  std::vector<DerivedEntry> entries;  // The owners of other layers are first.
  // A lost entry may have been the only one to need these layers, so they must get names.
  std::vector<CatalogEntry> orphans;
};

// `graph` has every entry that is not lost.
DerivedCatalog derive_lost_entries(const LayerGraph& graph, const std::vector<LostSlot>& slots);

}  // namespace fencevol
