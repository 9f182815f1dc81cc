// Reorders the single-block changes of one shard's checkpoint stream for locality.
//
// In stream order each change accesses another part of a large index, and recovery waits for TLB
// and cache misses. Changes of different extents commute, so they are collected for each range of
// extents and applied together. The order within an extent is preserved.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "target/store/index/shard_index.h"

namespace fencevol {

class DeferredChanges {
 public:
  struct Change {
    BlockIndex block = 0;
    StoredBlock stored;  // A move uses only the location.
    Lsn lsn = 0;
    Lsn change_floor = 0;
    bool is_move = false;
  };

  explicit DeferredChanges(ShardIndex& index) : index_(index) {}

  void add_change(const Change& change);
  // Must precede any other operation on `extent`.
  void apply_extent_changes(ExtentIndex extent);
  // Must precede any operation on the whole index.
  void apply_all_changes();

 private:
  void apply_changes(std::vector<Change>& changes);

  ShardIndex& index_;
  boost::unordered_flat_map<uint64_t, std::vector<Change>> ranges_;
};

}  // namespace fencevol
