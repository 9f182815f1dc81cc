#include "monitor/address_announcer.h"

#include <algorithm>

#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr Duration interval = 1s;  // Between rounds, and the timeout of each call.
constexpr size_t max_pending_count = 64;

}  // namespace

void AddressAnnouncer::run_tick(TimePoint now) {
  const View& view = *consensus_.get_accepted_view();
  if (now - round_time_ < interval || to_integer(identity_.monitor) >= view.monitors.size()) {
    return;
  }
  round_time_ = now;
  const MonitorEntry& entry = view.monitors[to_integer(identity_.monitor)];
  if (entry.address_version == 0 || entry.address != context_.node.address) {
    return;
  }
  std::vector<std::string> addresses = registry_.list_unobserved_addresses(view, now);
  for (uint32_t index = 0; index < view.monitors.size(); ++index) {
    const MonitorId peer{index};
    if (peer != identity_.monitor && consensus_.find_status(peer, now) == nullptr) {
      addresses.push_back(view.monitors[index].address);
    }
  }
  send_round({identity_, entry}, addresses);
}

void AddressAnnouncer::send_round(const AddressAnnouncement& announcement,
                                  const std::vector<std::string>& addresses) {
  for (size_t count = std::min(addresses.size(), max_pending_count - pending_count_); count > 0;
       --count) {
    if (loop_ == nullptr) {
      loop_ = &context_.runtime.create_loop("announcer").get_pair_loop(context_.cluster.pair);
    }
    ++pending_count_;
    loop_->post([this, announcement, address = addresses[next_index_++ % addresses.size()]] {
      calls_.spawn(call_remote<std::monostate>(*loop_, {address, announcement_channel},
                                               announcement, interval),
                   [this](const Result<std::monostate>&) { --pending_count_; });
    });
  }
}

}  // namespace fencevol
