// Decides whether a file or device is this target's store, is blank, or holds other data. Nothing
// is written to it before that.
#pragma once

#include "target/store/superblock.h"

namespace fencevol {

struct StoreOwner {
  // Returns the owner of context.node.store_path.
  static StoreOwner make_for_node(const NodeContext& context);

  ClusterId cluster_id{};
  TargetId target{};
};

// Returns the superblock if `file` is a store of `owner`. Otherwise fails with:
//   not_found         the superblock's blocks are zeros; see check_range_is_blank()
//   corruption        it is a store of `owner` that is truncated or has no intact superblock
//   unavailable       it is a store without a superblock, so its owner is unknown
//   invalid_argument  it is a store of another owner or format version
//   already_exists    it holds other data
//   io_error          no copy of the superblock is readable
Task<Result<Superblock>> identify_store(StoreFile& file, StoreOwner owner);

// Whether `superblocks`, the first blocks of a file, name `owner`, apart from a few damaged bytes.
bool is_owner_recognizable(ByteView superblocks, StoreOwner owner);

// Fails with ErrorCode::already_exists if there is a signature from `offset` on, or a nonzero byte
// before `end`. Reads the whole range, except for the holes of a file.
Task<Status> check_range_is_blank(StoreFile& file, uint64_t offset, uint64_t end);

}  // namespace fencevol
