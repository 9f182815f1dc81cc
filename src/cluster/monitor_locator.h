// Where a node looks for the monitors. Addresses matter only for availability, so an announcement
// is one more candidate and needs no proof.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "cluster/heartbeat.h"
#include "protocol/rpc.h"
#include "runtime/node_context.h"

namespace fencevol {

// From a monitor that has moved to a node that it does not hear, on announcement_channel.
struct AddressAnnouncement {
  MonitorIdentity sender;
  MonitorEntry entry;  // Of the sender, in its accepted view.
};

class MonitorLocator {
 public:
  // `known_entries` count as announcements.
  explicit MonitorLocator(const NodeContext& context, std::vector<MonitorEntry> known_entries = {});

  Status listen();
  // The first address is the one in `view`, or the configured one if `view` is null or empty.
  // Requires that one of the two has `monitor`.
  // If `may_view_be_lost`, its versions need not be comparable with that of an announcement.
  std::vector<std::string> list_addresses(const View* view, MonitorId monitor,
                                          bool may_view_be_lost = false) const;

 private:
  Task<Result<std::monostate>> record_announcement(AddressAnnouncement announcement);

  const NodeContext context_;
  std::vector<MonitorEntry> announced_entries_;  // Indexed by MonitorId.
  RpcServer<AddressAnnouncement, std::monostate> server_;
};

}  // namespace fencevol
