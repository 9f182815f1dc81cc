// Answers the requests of monitor/monitor_admin.h.
#pragma once

#include "monitor/monitor.h"
#include "monitor/monitor_admin.h"

namespace fencevol {

Task<Result<MonitorResponse>> answer_monitor_request(NodeContext context, Monitor& monitor,
                                                     MonitorRequest request);

}  // namespace fencevol
