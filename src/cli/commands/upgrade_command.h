// `fencevol upgrade finalize`; see docs/guide/upgrades.md.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

Task<Status> finalize_upgrade(AdminContext context, Duration timeout);

}  // namespace fencevol
