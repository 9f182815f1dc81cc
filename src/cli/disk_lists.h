// Lists the disks of all pairs, so that a disk that moves meanwhile is in exactly one list.
//
// Before its scan, a host keeps moved disks from leaving its pair's catalog, and probes the caller.
// No probe is answered until every pair has sent one.
#pragma once

#include "cli/host_requests.h"
#include "cli/pair_set.h"

namespace fencevol {

template <class Disk>
using PairLists = std::vector<Result<std::vector<Disk>>>;

// These two return one result for each pair. An unavailable pair fails early, unless it is the only
// one. Two disks with one name are both listed.
Task<PairLists<DiskInfo>> list_all_disks(const PairSet& pairs, Duration timeout);
Task<PairLists<DiskUsage>> measure_all_disks(const PairSet& pairs, Duration timeout);

}  // namespace fencevol
