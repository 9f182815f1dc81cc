// `pair balance`.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

struct BalanceOptions {
  Duration interval = 10s;  // For which the request rates are measured.
  std::vector<std::string> excluded_prefixes;
  size_t concurrency = 2;
  bool is_dry_run = false;
};

// Moves open disks from the pairs with the highest request rates to those with the lowest. A disk
// that cannot move is reported, and others move instead.
Task<Status> balance_pairs(AdminContext context, BalanceOptions options, Duration timeout);

}  // namespace fencevol
