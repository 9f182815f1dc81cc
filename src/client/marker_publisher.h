// Keeps the marker of base/holder_marker.h set while the application relies on a handle's lock.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <system_error>

#include "base/holder_marker.h"

namespace fencevol::client {

// Hosts of earlier releases omit some or all fields.
struct MarkerLocation {
  std::optional<uint64_t> offset;
  std::optional<MarkerDirectoryId> directory;
  uint64_t connection_id = 0;
};

// It sets no marker without an offset.
class MarkerPublisher {
 public:
  MarkerPublisher(const std::string& socket_path, std::string disk_name,
                  const MarkerLocation& location);
  MarkerPublisher(const MarkerPublisher&) = delete;
  MarkerPublisher& operator=(const MarkerPublisher&) = delete;
  ~MarkerPublisher();

  // Throws a Failure if the socket's directory could not be opened, or is not the host's. Call it
  // before a lock request.
  void check_directory() const;
  // A marker without a lock means a loss, so call the first after the grant, and the second before
  // the unlock request.
  void add_lock(uint64_t id);
  void remove_lock(uint64_t id);

 private:
  void remove_markers();
  void set_lock_type(int16_t type) const;

  const std::string disk_name_;
  int directory_descriptor_ = -1;
  std::error_code directory_error_;
  bool is_foreign_directory_ = false;
  off_t offset_ = 0;
  off_t disk_offset_ = 0;
  off_t handle_offset_ = 0;
  pid_t holder_pid_ = 0;  // 0 without markers.
  std::set<uint64_t> lock_ids_;
};

}  // namespace fencevol::client
