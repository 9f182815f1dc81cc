// Answers the requests of monitor/monitor_admin.h.
#pragma once

#include "cluster/name_messages.h"
#include "monitor/monitor.h"
#include "monitor/monitor_admin.h"

namespace fencevol {

Task<Result<MonitorResponse>> answer_monitor_request(NodeContext context, Monitor& monitor,
                                                     MonitorRequest request);
Task<Result<std::monostate>> answer_filter_request(NodeContext context, Monitor& monitor,
                                                   NameFilterRequest request);

Task<Result<SpareOfferReply>> answer_spare_offer(NodeContext context, Monitor& monitor,
                                                 SpareOffer offer);

}  // namespace fencevol
