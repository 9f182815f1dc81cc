#include "bench/scenarios/probe_connection.h"

#include <algorithm>

namespace fencevol::bench {

ProbeConnection::ProbeConnection(Fleet& fleet, const std::string& socket_path,
                                 const std::string& disk_name)
    : fleet_(fleet), description_(fmt::format("disk {} on {}", disk_name, socket_path)) {
  EventLoop& loop = fleet.get_worker_loop();
  NbdConnection::Handler& handler = *this;
  call_on_loop(loop, [&] { connection_.emplace(loop, socket_path, disk_name, handler); });
}

ProbeConnection::~ProbeConnection() {
  call_on_loop(fleet_.get_worker_loop(), [this] { connection_.reset(); });
}

bool ProbeConnection::wait_until_opened(Duration timeout) {
  if (!fleet_.wait_until([this] { return was_opened_ || is_closed_; }, timeout, 1ms)) {
    throw CheckError("the open of {} was not answered in {} s", description_, to_seconds(timeout));
  }
  return was_opened_;
}

uint32_t ProbeConnection::wait_for_replies(Duration timeout) {
  if (!fleet_.wait_until([this] { return unanswered_count_ == 0 || is_closed_; }, timeout, 1ms)) {
    throw CheckError("a request to {} was not answered in {} s", description_, to_seconds(timeout));
  }
  return success_count_;
}

void ProbeConnection::send_request(Command command, const SectorRange& range) {
  call_on_loop(fleet_.get_worker_loop(), [&] {
    if (!is_closed_) {
      ++unanswered_count_;
      std::ranges::fill(connection_->send_request(command, range).payload, 0);
    }
  });
}

void ProbeConnection::on_open(uint64_t /*export_size*/) {
  was_opened_ = true;
}

void ProbeConnection::on_reply(NbdConnection::Slot /*slot*/, uint32_t error, ByteView /*data*/) {
  success_count_ += error == 0 ? 1 : 0;
  --unanswered_count_;
}

void ProbeConnection::on_disconnect(const Error& /*error*/) {
  is_closed_ = true;
}

}  // namespace fencevol::bench
