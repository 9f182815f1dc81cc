// Shows a host which processes believe that they hold one of its application locks. It outlives the
// host process, so it also shows the holders that have not acted on a loss.
//
// The marker is a read lock, owned by an open file description, on one byte of the directory of the
// host's socket. The host sends the byte's offset, which identifies the socket and the process.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <string>

namespace fencevol {

// The host also sends this, because a link or a bind mount can put the socket in another directory.
struct MarkerDirectoryId {
  bool operator==(const MarkerDirectoryId&) const = default;

  uint64_t device = 0;
  uint64_t inode = 0;
};

inline uint64_t hash_marker_key(const std::string& key) {
  uint64_t hash = 0xcbf29ce484222325;  // FNV-1a
  for (const char byte : key) {
    hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  }
  return hash >> 2;
}

// A second marker shows the lock's disk to the host of a process that has inherited `holder_tag`.
inline off_t compute_disk_marker_offset(off_t offset, uint64_t holder_tag,
                                        const std::string& disk_name) {
  return static_cast<off_t>(
      hash_marker_key(std::to_string(offset) + '/' + disk_name + '/' + std::to_string(holder_tag)));
}

// A third marker shows which handle of the process has the lock. The host sends `connection_id`.
inline off_t compute_handle_marker_offset(off_t offset, uint64_t connection_id) {
  return static_cast<off_t>(
      hash_marker_key(std::to_string(offset) + '#' + std::to_string(connection_id)));
}

inline struct flock make_marker_lock(int16_t type, off_t offset) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

}  // namespace fencevol
