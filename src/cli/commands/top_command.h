#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

struct TopOptions {
  Duration interval = 1s;
  // Zero is unlimited. The default is unlimited for text on a terminal, and otherwise one.
  std::optional<uint64_t> report_count;
  size_t row_limit = 20;  // Of each text table.
};

// Prints the request rates and latencies of each host and each open disk, once per interval.
Task<Status> print_top(AdminContext context, TopOptions options, OutputFormat format);

}  // namespace fencevol
