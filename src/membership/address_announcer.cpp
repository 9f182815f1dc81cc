#include "membership/address_announcer.h"

#include <algorithm>

#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr size_t max_pending_count = 64;

}  // namespace

void AddressAnnouncer::send_round(const AddressAnnouncement& announcement,
                                  const std::vector<std::string>& addresses) {
  for (size_t count = std::min(addresses.size(), max_pending_count - pending_count_); count > 0;
       --count) {
    if (loop_ == nullptr) {
      loop_ = &runtime_.create_loop("announcer");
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
