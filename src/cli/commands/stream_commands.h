// `snapshot export` and `snapshot import`, on the standard output and input.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

struct StreamOptions {
  std::string name;       // Export: DISK@SNAPSHOT. Import: the disk.
  std::string base_name;  // Export: an older snapshot, or empty for a full stream.
  std::string host_name;  // If it is empty, the first ready host.
  bool is_quiet = false;
};

// `timeout` bounds the wait for each answer of the host, but not for the pipe.
Task<Status> export_stream(AdminContext context, StreamOptions options, Duration timeout);
// `policy` and context.pair apply to a full stream, which creates the disk.
Task<Status> import_stream(AdminContext context, StreamOptions options, DiskPolicy policy,
                           Duration timeout);

}  // namespace fencevol
