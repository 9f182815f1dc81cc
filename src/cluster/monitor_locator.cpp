#include "cluster/monitor_locator.h"

#include <algorithm>

#include "base/counters.h"
#include "protocol/channels.h"

namespace fencevol {

MonitorLocator::MonitorLocator(const NodeContext& context,
                               const std::vector<MonitorEntry>& known_entries)
    : context_(context),
      announcements_(max_monitor_count),
      server_([this](AddressAnnouncement announcement) {
        return record_announcement(std::move(announcement));
      }) {
  for (const NodeConfig& monitor : context.cluster.monitors) {
    listed_addresses_.push_back(monitor.address);
  }
  for (size_t index = 0; index < known_entries.size(); ++index) {
    announcements_.at(index).address = known_entries[index].address;
    if (index == listed_addresses_.size()) {
      listed_addresses_.push_back(known_entries[index].address);
    }
  }
}

Status MonitorLocator::listen() {
  return server_.listen(context_.loop, {context_.node.address, announcement_channel});
}

Task<Result<std::monostate>> MonitorLocator::record_announcement(AddressAnnouncement announcement) {
  const MonitorIdentity& sender = announcement.sender;
  if (sender.cluster_id != context_.cluster.cluster_id ||
      to_integer(sender.monitor) >= announcements_.size() ||
      announcement.address.size() > max_name_size) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the announcement of monitor {} in cluster {:x} is malformed or foreign",
                         sender.monitor, to_integer(sender.cluster_id));
  }
  increment_counter<"membership.address_announced">();
  announcements_[to_integer(sender.monitor)] = announcement;
  co_return std::monostate{};
}

std::vector<std::string> MonitorLocator::list_addresses(const View* view, MonitorId monitor,
                                                        bool includes_file) const {
  const size_t index = to_integer(monitor);
  const bool has_entry = view != nullptr && index < view->monitors.size();
  std::vector addresses{has_entry ? view->monitors[index].address : listed_addresses_.at(index)};
  const auto add_address = [&addresses](const std::string& address) {
    if (!address.empty() && std::ranges::count(addresses, address) == 0) {
      addresses.push_back(address);
    }
  };
  if (view != nullptr || !announcements_[index].requires_view) {
    add_address(announcements_[index].address);
  }
  if (includes_file && index < listed_addresses_.size()) {
    add_address(listed_addresses_[index]);
  }
  return addresses;
}

std::vector<std::string> MonitorLocator::list_announced_addresses(MonitorId monitor) const {
  const std::string& address = announcements_.at(to_integer(monitor)).address;
  return address.empty() ? std::vector<std::string>() : std::vector{address};
}

}  // namespace fencevol
