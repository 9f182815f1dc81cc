// Finds the layer of a chain that provides each block of one extent.
//
// I11: it pins the map blocks from the head to the base, and keeps them pinned until its
// destruction, so that no merge moves a block meanwhile.
#pragma once

#include <boost/container/small_vector.hpp>

#include "host/disk/metadata_store.h"

namespace fencevol {

using LayerIds = std::span<const uint64_t>;

constexpr bool is_entry_terminal(MapEntry entry) {
  return is_entry_opaque(entry) || is_entry_lost(entry);
}

inline std::optional<ExtentAddress> get_entry_address(const VolumeGeometry& geometry,
                                                      MapEntry entry) {
  return get_mapping(entry) == 0 ? std::nullopt
                                 : std::optional(geometry.get_address(get_mapping(entry) - 1));
}

// Returns the committed blocks of `extent` that have space. Unlike the cache, the primary counts
// every reserved block.
Task<BlockMask> read_stored_blocks(Volume& volume, ExtentAddress extent);

// Awaitable form of Volume::get_mapped_blocks(), whose wait is not passive.
Task<BlockMask> find_mapped_blocks(Volume& volume, ExtentAddress extent, BlockMask blocks);
// Returns those of `count` metadata blocks from `first_block` on that are stored, ascending. It
// takes no lock. `first_block` starts an extent.
Task<Result<std::vector<BlockIndex>>> list_stored_metadata_blocks(Volume& volume,
                                                                  BlockIndex first_block,
                                                                  uint64_t count);

class LayerLookup {
 public:
  // `skip_last_mask` assigns the remaining blocks to the last layer that the lookup can reach,
  // where those that are unmapped read as zeros too.
  enum class Precision : uint8_t { exact, skip_last_mask };

  struct Layer {
    BlockPin pin;
    std::optional<ExtentAddress> address;
    BlockMask blocks;  // Those that this layer provides; empty without an `address`.
  };

  // `head_pin` is empty, or the shared pin of the first layer's map block.
  explicit LayerLookup(MetadataStore& store, BlockPin head_pin = {})
      : store_(store), head_pin_(std::move(head_pin)) {}

  // Call it once. The masks of all layers that are not cached are fetched concurrently.
  Task<> find_blocks(LayerIds layer_ids, uint64_t disk_extent, BlockMask blocks,
                     Precision precision);

  // A prefix of the chain. Blocks that none of them provides are zeros, unless they are unknown.
  std::span<const Layer> get_layers() const { return {layers_.data(), layers_.size()}; }
  // Requires at least one layer.
  BlockPin take_head_pin() { return std::move(layers_.front().pin); }
  // Those whose lookup has reached lost data or a map block that cannot be read (P1).
  BlockMask get_unknown_blocks() const { return unknown_blocks_; }
  // Fails if a block is unknown.
  Status get_status() const { return unknown_blocks_.is_empty() ? Status{} : failure_; }
  // Whether an opaque or lost entry has ended the lookup.
  bool has_terminal_entry() const { return has_terminal_entry_; }
  // Those that a layer provides or may provide.
  BlockMask get_occupied_blocks() const;

 private:
  // Sets the `blocks` of the last layer to those of `blocks` that it maps, now or later.
  void request_mask(const BlockMask& blocks);
  // Returns the blocks of the last layer, which has a lost entry, that cannot be read.
  Task<BlockMask> find_lost_blocks(uint64_t layer_id, uint64_t disk_extent);

  MetadataStore& store_;
  BlockPin head_pin_;
  boost::container::small_vector<Layer, 4> layers_;
  BlockMask unknown_blocks_;
  Status failure_;
  bool has_terminal_entry_ = false;
  size_t pending_mask_count_ = 0;
  Callback<> on_masks_fetched_;
};

// The entries of one map block in every layer of a chain. It pins them as LayerLookup does.
class ChainEntries {
 public:
  // `disk_extent` is any extent of the map block.
  Task<Status> pin_blocks(MetadataStore& store, LayerIds layer_ids, uint64_t disk_extent);

  // The same, for a caller that visits all entries, which is a step of the WorkScheduler.
  Task<Status> pin_blocks_for_scan(MetadataStore& store, LayerIds layer_ids, uint64_t disk_extent);

  // An entry of an unavailable block counts as a lost hole.
  MapEntry get_entry(size_t layer_index, uint64_t disk_extent) const {
    const BlockPin& pin = pins_[layer_index];
    return pin ? get_map_entry(pin.get_bytes(), disk_extent) : lost_entry_flag;
  }
  // Returns the first layer from `layer_index` on that maps the extent or has lost it, unless an
  // opaque entry hides that layer.
  std::optional<size_t> find_occupied_layer(size_t layer_index, uint64_t disk_extent) const;
  const BlockPin& get_pin(size_t layer_index) const { return pins_[layer_index]; }

 private:
  std::vector<BlockPin> pins_;  // Empty for an unavailable block.
};

}  // namespace fencevol
