// Answers the requests of admin/monitor_admin.h.
#pragma once

#include "admin/monitor_admin.h"
#include "membership/monitor.h"

namespace fencevol {

Task<Result<MonitorResponse>> answer_monitor_request(NodeContext context, Monitor& monitor,
                                                     MonitorRequest request);

}  // namespace fencevol
