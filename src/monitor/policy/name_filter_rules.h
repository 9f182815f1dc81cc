// The changes of a pair's name filter; see cluster/name_messages.h.
#pragma once

#include "cluster/name_messages.h"
#include "monitor/policy/policy.h"

namespace fencevol {

Result<Decision> decide_filter_change(const View& view, PairIndex pair,
                                      const NameFilterRequest& request);

}  // namespace fencevol
