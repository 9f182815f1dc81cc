// `disk import`, `disk export` and `disk clone --full`. The data travels over a host's TLS port.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

struct ImageOptions {
  std::string disk_name;
  std::string path;
  std::string host_name;  // If it is empty, the first ready host.
  bool is_quiet = false;
  bool is_raw = false;          // Import: ignore the signature of another format.
  bool is_immutable = false;    // Import: the operator states that nothing writes the source.
  bool may_overwrite = false;   // Export.
  bool allows_changes = false;  // Export: omit the second pass, which detects concurrent writes.
  bool salvages = false;        // Export: write zeros in place of unreadable blocks.
};

// `timeout` bounds the wait for each answer of the host. Neither command leaves an incomplete disk
// or file under the requested name.
Task<Status> import_disk(AdminContext context, ImageOptions options, DiskPolicy policy,
                         Duration timeout);
// Creates the disks one after another in context.pair, as copies that share no data.
Task<Status> copy_snapshot(AdminContext context, CloneRequest request, Duration timeout);
Task<Status> export_disk(AdminContext context, ImageOptions options, Duration timeout);

}  // namespace fencevol
