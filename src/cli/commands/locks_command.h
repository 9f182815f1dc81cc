#pragma once

#include "cli/admin_client.h"
#include "cli/output.h"

namespace fencevol {

struct LockReportOptions {
  Duration sample_time = 500ms;
  size_t range_count = 20;
};

Task<Status> print_locks(AdminContext context, LockReportOptions options, OutputFormat format);

}  // namespace fencevol
