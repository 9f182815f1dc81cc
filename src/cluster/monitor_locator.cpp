#include "cluster/monitor_locator.h"

#include "base/counters.h"
#include "protocol/channels.h"

namespace fencevol {

MonitorLocator::MonitorLocator(const NodeContext& context, std::vector<MonitorEntry> known_entries)
    : context_(context),
      announced_entries_(std::move(known_entries)),
      server_([this](AddressAnnouncement announcement) {
        return record_announcement(std::move(announcement));
      }) {
  announced_entries_.resize(max_monitor_count);
}

Status MonitorLocator::listen() {
  return server_.listen(context_.loop, {context_.node.address, announcement_channel});
}

Task<Result<std::monostate>> MonitorLocator::record_announcement(AddressAnnouncement announcement) {
  const MonitorIdentity& sender = announcement.sender;
  if (sender.cluster_id != context_.cluster.cluster_id ||
      to_integer(sender.monitor) >= announced_entries_.size() ||
      announcement.entry.address.size() > max_name_size) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the announcement of monitor {} in cluster {:x} is malformed or foreign",
                         sender.monitor, to_integer(sender.cluster_id));
  }
  increment_counter<"membership.address_announced">();
  announced_entries_[to_integer(sender.monitor)] = std::move(announcement.entry);
  co_return std::monostate{};
}

std::vector<std::string> MonitorLocator::list_addresses(const View* view, MonitorId monitor,
                                                        bool may_view_be_lost) const {
  const size_t index = to_integer(monitor);
  const MonitorEntry known =
      view != nullptr && index < view->monitors.size()
          ? view->monitors[index]
          : MonitorEntry{.address = context_.cluster.monitors.at(index).address};
  const MonitorEntry& announced = announced_entries_[index];
  // A proposal that was never committed can share its version with another one.
  if (!announced.address.empty() && announced.address != known.address &&
      (may_view_be_lost || announced.address_version >= known.address_version)) {
    return {known.address, announced.address};
  }
  return {known.address};
}

}  // namespace fencevol
