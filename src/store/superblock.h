// The first two blocks of a store: identical copies of what only format and growth change.
#pragma once

#include "store/store.h"
#include "store/store_file.h"

namespace fencevol {

// A random value that is chosen by each format and never leaves the store. It tells the store's own
// structures from those of an earlier format, and from anything that a tenant writes as data.
enum class StoreNonce : uint64_t {};

struct Superblock {
  StoreParameters parameters;
  StoreNonce nonce{};
  StoreLayout layout;
};

AlignedBuffer encode_superblock(const Superblock& superblock);

// Fails as described for read_store_parameters(), and with ErrorCode::invalid_argument for another
// format version.
Task<Result<Superblock>> read_superblock(StoreFile& file, std::string path);

// Rewrites each copy that differs from `superblock`, which read_superblock() has returned: one that
// is damaged, or that an interrupted growth has left with another size.
Task<Status> repair_superblock(StoreFile& file, Superblock superblock);

}  // namespace fencevol
