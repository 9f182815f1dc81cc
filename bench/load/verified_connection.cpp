#include "bench/load/verified_connection.h"

namespace fencevol::bench {
namespace {

// QEMU pauses for at least 1 s, which would hide the host's own outage.
constexpr Duration reconnect_interval = 10ms;

std::string describe_access(const Access& access) {
  if (access.command == Command::flush) {
    return "flush";
  }
  return fmt::format("{} of {} bytes at offset {}",
                     access.command == Command::read ? "read" : "write",
                     access.range.count * sector_size, access.range.first * sector_size);
}

}  // namespace

std::vector<Operation> make_operations(Command command, const std::vector<SectorRange>& ranges) {
  std::vector<Operation> operations;
  operations.reserve(ranges.size());
  for (const SectorRange& range : ranges) {
    operations.push_back({.command = command, .range = range});
  }
  return operations;
}

VerifiedConnection::VerifiedConnection(EventLoop& loop, uint32_t host_index,
                                       std::string socket_path, std::string disk_name,
                                       DiskModel& model, VerifiedConnection::Handler& handler)
    : loop_(loop),
      host_index_(host_index),
      socket_path_(std::move(socket_path)),
      disk_name_(std::move(disk_name)),
      model_(model),
      handler_(handler),
      handshake_start_time_(loop.get_time()) {
  open_connection();
}

void VerifiedConnection::open_connection() {
  connection_ = open_block_connection(loop_, socket_path_, disk_name_, *this);
}

void VerifiedConnection::schedule_reconnect() {
  handshake_start_time_ = handshake_start_time_.value_or(loop_.get_time());
  if (!reconnect_timer_) {
    reconnect_timer_ = loop_.create_timer([this] { open_connection(); });
  }
  reconnect_timer_->start(reconnect_interval);
}

std::optional<TimePoint> VerifiedConnection::find_oldest_send_time() const {
  std::optional<TimePoint> oldest = handshake_start_time_;
  for (size_t slot = 0; in_flight_count_ > 0 && slot < requests_.size(); ++slot) {
    if (requests_[slot].is_in_flight) {
      oldest = std::min(oldest.value_or(TimePoint::max()), requests_[slot].send_time);
    }
  }
  return oldest;
}

std::pair<VerifiedConnection::Request&, MutableByteView> VerifiedConnection::send_request(
    const Operation& operation) {
  const auto [slot, payload] = operation.is_fua
                                   ? connection_->send_fua_write(operation.range)
                                   : connection_->send_request(operation.command, operation.range);
  if (slot >= requests_.size()) {
    requests_.resize(slot + 1);
  }
  return {requests_[slot], payload};
}

void VerifiedConnection::resend_requests() {
  for (Request& unanswered : std::exchange(requests_, {})) {
    if (unanswered.is_in_flight) {
      const auto [request, payload] = send_request(unanswered.operation);
      request = std::move(unanswered);
      if (request.access.command == Command::write) {
        model_.generate_payload(request.access, payload);
      }
    }
  }
}

void VerifiedConnection::send_operation(const Operation& operation, TimePoint now) {
  const auto [request, payload] = send_request(operation);
  request.is_in_flight = true;
  request.operation = operation;
  request.send_time = now;
  request.access.command = operation.command;
  request.access.range = operation.range;
  request.access.is_fua = operation.is_fua;
  ++in_flight_count_;
  in_flight_sector_count_ += operation.range.count;
  switch (operation.command) {
    case Command::read:
      return model_.begin_read(request.access);
    case Command::write:
      return model_.begin_write(request.access, payload);
    case Command::flush:
      return model_.begin_flush(request.access);
  }
}

std::vector<Access> VerifiedConnection::close() {
  reconnect_timer_.reset();
  connection_->close();
  std::vector<Access> unanswered;
  for (Request& request : requests_) {
    if (request.is_in_flight) {
      unanswered.push_back(std::move(request.access));
    }
  }
  return unanswered;
}

void VerifiedConnection::on_open(uint64_t export_size) {
  handshake_start_time_.reset();
  if (reconnect_timer_) {
    resend_requests();
    handler_.on_reconnect();
  } else {
    handler_.on_open(*this, export_size);
  }
}

void VerifiedConnection::on_reply(BlockConnection::Slot slot, uint32_t error, ByteView data) {
  Request& request = requests_[slot];
  if (error != 0) {
    return handler_.on_failure(
        *this, FailureKind::io_error,
        fmt::format("{} failed with errno {}", describe_access(request.access), error));
  }
  if (const Status status = complete_access(request.access, data); !status) {
    return handler_.on_failure(
        *this, FailureKind::wrong_answer,
        fmt::format("{}: {}", describe_access(request.access), status.error().message));
  }
  request.is_in_flight = false;
  --in_flight_count_;
  in_flight_sector_count_ -= request.operation.range.count;
  const Operation operation = request.operation;  // The handler may reuse the slot.
  handler_.on_complete(operation, request.send_time, request.access.is_cold);
}

void VerifiedConnection::on_disconnect(const Error& error) {
  handler_.on_failure(
      *this, error.code == ErrorCode::stale ? FailureKind::io_error : FailureKind::disconnect,
      "connection failed: " + error.message);
}

Status VerifiedConnection::complete_access(Access& access, ByteView data) {
  switch (access.command) {
    case Command::read:
      return model_.complete_read(access, data);
    case Command::flush:
      return model_.complete_flush(access);
    case Command::write:
      break;
  }
  model_.complete_write(access);
  return {};
}

}  // namespace fencevol::bench
