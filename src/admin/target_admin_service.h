// Answers the requests of admin/target_admin.h.
#pragma once

#include "admin/target_admin.h"
#include "replication/replica_set.h"

namespace fencevol {

Task<Result<TargetAdminResponse>> answer_target_request(const EventLog& events,
                                                        ReplicaSet& replicas,
                                                        TargetAdminRequest request);

Task<Result<TargetStatisticsResponse>> collect_target_statistics(ReplicaSet& replicas);

}  // namespace fencevol
