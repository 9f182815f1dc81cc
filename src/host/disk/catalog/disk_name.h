#pragma once

#include <string>
#include <string_view>

#include "base/error.h"

namespace fencevol {

inline constexpr size_t max_disk_name_size = 255;

// Accepts 1 to max_disk_name_size bytes of UTF-8 without control characters. Refuses a leading '-',
// which command lines take for an option, a leading '/', which NBD URIs drop, and a space at
// either end, which a listing does not show.
Status validate_disk_name(std::string_view name);

// Also accepts the direction mark U+061C, which disks of earlier releases can have in their names.
Status validate_stored_disk_name(std::string_view name);

inline constexpr size_t max_snapshot_name_size = 128;

struct SnapshotName {
  std::string disk;
  std::string snapshot;
};

// Splits DISK@SNAPSHOT at its last '@'. SNAPSHOT follows the rules of disk names, has no '/', and
// has at most max_snapshot_name_size bytes.
Result<SnapshotName> parse_snapshot_name(std::string_view text);

// The name of a snapshot's CatalogEntry. A layer that a rollback adds has an empty `snapshot`.
std::string make_snapshot_entry_name(uint64_t disk_id, std::string_view snapshot);
std::string_view get_snapshot_name(std::string_view entry_name);

}  // namespace fencevol
