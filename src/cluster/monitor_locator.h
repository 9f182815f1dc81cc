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

// From a monitor to a node that it does not hear, on announcement_channel.
struct AddressAnnouncement {
  MonitorIdentity sender;
  std::string address;
  // The sender may be a former machine in a cold start of its own, which only a view exposes.
  bool requires_view = false;
};

class MonitorLocator {
 public:
  // `known_entries` count as announcements, and as configured if the file lists fewer monitors.
  explicit MonitorLocator(const NodeContext& context,
                          const std::vector<MonitorEntry>& known_entries = {});

  Status listen();
  size_t count_listed_monitors() const { return listed_addresses_.size(); }
  // The first address is the one in `view`, or the configured one if `view` is null or empty.
  // Requires that one of the two has `monitor`.
  // The announced address follows, and then the configured one if `includes_file`. All differ.
  std::vector<std::string> list_addresses(const View* view, MonitorId monitor,
                                          bool includes_file) const;
  // Returns at most one address.
  std::vector<std::string> list_announced_addresses(MonitorId monitor) const;
  void erase_announcement(MonitorId monitor) { announcements_.at(to_integer(monitor)) = {}; }

 private:
  Task<Result<std::monostate>> record_announcement(AddressAnnouncement announcement);

  const NodeContext context_;
  std::vector<std::string> listed_addresses_;       // Indexed by MonitorId.
  std::vector<AddressAnnouncement> announcements_;  // Indexed by MonitorId.
  RpcServer<AddressAnnouncement, std::monostate> server_;
};

}  // namespace fencevol
