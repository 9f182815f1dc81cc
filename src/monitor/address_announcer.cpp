#include "monitor/address_announcer.h"

#include <algorithm>

#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr Duration interval = 1s;  // Between rounds, and the timeout of each call.
// An address changes only at the start of a process, so members are called less often with its age.
constexpr Duration max_member_interval = 15s;
constexpr int age_per_member_interval = 16;
constexpr size_t max_pending_count = 64;

}  // namespace

void AddressAnnouncer::run_tick(TimePoint now) {
  if (now < next_round_time_) {
    return;
  }
  next_round_time_ = now + interval;
  const View& view = *consensus_.get_accepted_view();
  const size_t own_index = to_integer(identity_.monitor);
  const bool has_moved = own_index < view.monitors.size() &&
                         (view.monitors[own_index].address_version != 0 ||
                          view.monitors[own_index].address != context_.node.address);
  // Every restored, replaced or new monitor has taken a new generation.
  const bool may_be_unknown =
      has_moved || consensus_.get_generations().get_generation(identity_.monitor).number != 0;
  // Without a quorum, a peer may have accepted a move of this monitor that was never committed.
  if (!may_be_unknown && (consensus_.has_quorum(now) || now - start_time_ < interval)) {
    return;
  }
  std::vector<std::string> addresses;
  if (may_be_unknown && consensus_.is_voter() && now >= next_member_time_) {
    next_member_time_ =
        now + std::min((now - start_time_) / age_per_member_interval, max_member_interval);
    addresses = registry_.list_unobserved_addresses(view, context_.cluster, now);
  }
  // The monitor with the lower index opens a link.
  for (uint32_t index = 0; index < own_index; ++index) {
    if (consensus_.find_status(MonitorId{index}, now) == nullptr) {
      std::ranges::copy(
          locator_.list_addresses(&view, MonitorId{index}, consensus_.is_collecting_reports()),
          std::back_inserter(addresses));
    }
  }
  const bool is_confirmed = consensus_.is_current() && !consensus_.is_view_unconfirmed();
  send_round({identity_, context_.node.address, !has_moved && !is_confirmed}, addresses);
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
