#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/shard_messages.h"

namespace fencevol {

// Keeps what a master sends until the test takes it.
class RecordingSender final : public HostSender {
 public:
  void send_message(HostId host, const PrimaryMessage& message) override {
    messages_[host].push_back(message);
  }

  // Removes and returns the next message to `host` if it is a Message.
  template <class Message>
  std::optional<Message> take_message(HostId host) {
    std::deque<PrimaryMessage>& messages = messages_[host];
    if (messages.empty() || !std::holds_alternative<Message>(messages.front())) {
      return std::nullopt;
    }
    const Message message = std::get<Message>(messages.front());
    messages.pop_front();
    return message;
  }

  bool has_message(HostId host) { return !messages_[host].empty(); }

 private:
  std::map<HostId, std::deque<PrimaryMessage>> messages_;
};

inline constexpr HostId host_a{0};
inline constexpr HostId host_b{1};
inline constexpr HostId host_c{2};

}  // namespace fencevol
