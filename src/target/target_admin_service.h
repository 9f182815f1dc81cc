// Answers the requests of target/target_admin.h.
#pragma once

#include "target/replication/replica_set.h"
#include "target/target_admin.h"

namespace fencevol {

Task<Result<TargetAdminResponse>> answer_target_request(const EventLog& events,
                                                        ReplicaSet& replicas,
                                                        TargetAdminRequest request);

Task<Result<TargetStatisticsResponse>> collect_target_statistics(ReplicaSet& replicas);

}  // namespace fencevol
