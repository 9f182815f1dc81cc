// The first two blocks of a store: identical copies of its owner, layout and identity.
#pragma once

#include "target/store/store.h"
#include "target/store/store_file.h"

namespace fencevol {

// The superblock has this nonce until the format is complete.
inline constexpr StoreNonce incomplete_format_nonce{};

// Precedes the superblock. Every structure of an earlier version is valid in this one.
struct StoreFormatTag {
  uint64_t magic = 0x45524f5453564546;  // "FEVSTORE"
  uint32_t version = 4;
};

struct Superblock {
  StoreParameters parameters;
  StoreNonce nonce{};
  StoreLayout layout;
  StoreIdentity identity;  // From format version 4 on.
};

// A one-way function, so a restored superblock has the same id, and the id does not reveal `nonce`.
StoreId derive_store_id(StoreNonce nonce);

AlignedBuffer encode_superblock(const Superblock& superblock);

// Fails with ErrorCode::not_found if no copy is intact, with ErrorCode::io_error if that may be due
// to a read error, and with ErrorCode::invalid_argument for an unsupported format version.
Task<Result<Superblock>> read_superblock(StoreFile& file);

// Returns whether both copies can be read, and equal `superblock`.
Task<bool> are_superblocks_intact(StoreFile& file, Superblock superblock);

// Writes `superblock`, which read_superblock() has returned, to both copies. One may be damaged or
// of an older version, or have another size after an interrupted growth. One that reads as equal
// may be only in a cache, after a failed write.
Task<Status> repair_superblock(StoreFile& file, Superblock superblock);

}  // namespace fencevol
