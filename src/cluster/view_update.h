// Views travel to members as differences, so that a change costs the same for any host count.
#pragma once

#include <utility>
#include <vector>

#include "base/error.h"
#include "cluster/member.h"

namespace fencevol {

// Applies to any view from `base_version` on, since a host entry never returns to an earlier value.
struct ViewUpdate {
  uint64_t base_version = 0;
  View view;  // Without hosts and events.
  uint32_t host_count = 0;
  std::vector<std::pair<HostId, HostEntry>> changed_hosts;
};

// The newest committed view that a monitor knows, and when each host entry last changed.
class ViewHistory {
 public:
  const ViewPointer& get_view() const { return view_; }  // Null before the first add_view().
  void add_view(ViewPointer view);
  ViewUpdate make_update(uint64_t base_version) const;

 private:
  ViewPointer view_;
  View common_fields_;                     // What every update carries.
  std::vector<uint64_t> change_versions_;  // Indexed by HostId.
};

// `base` is null for a member that has no view yet.
Result<View> apply_view_update(const View* base, ViewUpdate update);

}  // namespace fencevol
