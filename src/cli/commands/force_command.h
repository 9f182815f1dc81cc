// `fencevol force`: the operator's override of a monitor or a target that waits.
#pragma once

#include "cli/admin_client.h"

namespace fencevol {

Task<Status> force_node(AdminContext context, std::string name);

}  // namespace fencevol
