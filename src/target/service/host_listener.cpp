#include "target/service/host_listener.h"

namespace fencevol {

Status HostListener::listen(EventLoop& loop, const Endpoint& endpoint) {
  const auto add_stream = [this](std::unique_ptr<Stream> stream) {
    const uint64_t id = ++last_id_;
    streams_.try_emplace(id, std::move(stream), [this, id] { update_stream(id); });
  };
  return loop.listen(endpoint, add_stream).map([this](auto listener) {
    listener_ = std::move(listener);
  });
}

void HostListener::set_accept_handler(AcceptHandler on_accept) {
  on_accept_ = std::move(on_accept);
  for (auto next = streams_.begin(); next != streams_.end();) {
    update_stream((next++)->first);
  }
}

void HostListener::update_stream(uint64_t id) {
  IdleStream& stream = streams_.at(id);
  if (!stream.is_closed() && stream.has_input() && on_accept_) {
    on_accept_(stream.take_stream());
  }
  if (stream.is_closed()) {
    streams_.erase(id);
  }
}

}  // namespace fencevol
