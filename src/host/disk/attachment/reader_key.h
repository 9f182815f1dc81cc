// A host's ReservedDiskBlock has this key for the disk of each reader, also while the host runs. It
// reserves the disk only against a move, because a reader resumes only in its pair.
#pragma once

#include <cstdint>

namespace fencevol {

// It exceeds each disk id, and each key of attachment_record.h.
constexpr uint64_t get_reader_key(uint64_t disk_id) {
  return disk_id | uint64_t{3} << 62;
}

constexpr bool is_reader_key(uint64_t key) {
  return key == get_reader_key(key);
}

}  // namespace fencevol
