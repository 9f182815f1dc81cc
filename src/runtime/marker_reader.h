#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/holder_marker.h"
#include "runtime/net/stream.h"

namespace fencevol {

// The offset of the marker of base/holder_marker.h. `process` has the pid that the host sees.
inline uint64_t compute_marker_offset(const std::string& socket_path,
                                      const ProcessIdentity& process) {
  const std::string key = socket_path.substr(socket_path.rfind('/') + 1) + '/' +
                          std::to_string(process.pid) + '/' + std::to_string(process.start_time);
  return hash_marker_key(key);
}

// The markers of one host's socket.
class HolderMarkers {
 public:
  virtual ~HolderMarkers() = default;

  virtual MarkerDirectoryId get_directory_id() const = 0;
  // Fails if a user who cannot use the socket could set or hide a marker.
  virtual Status check_permissions() const = 0;
  // These two are also true if that is unknown.
  virtual bool has_marker(const ProcessIdentity& process) const = 0;
  virtual bool has_handle_marker(const ProcessIdentity& process, uint64_t connection_id) const = 0;
  virtual Result<std::vector<ProcessIdentity>> list_marked_processes() const = 0;
  // Returns each holder of a lock of `disk_name` whose current tag one of `processes` has
  // inherited.
  virtual Result<std::vector<ProcessIdentity>> list_inherited_holders(
      std::span<const ProcessIdentity> processes, const std::string& disk_name) const = 0;
};

// open_holder_markers(), or null if the client processes are simulated.
using MarkerReader = Result<std::unique_ptr<HolderMarkers>> (*)(const std::string& socket_path);

}  // namespace fencevol
