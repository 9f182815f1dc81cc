#include "bench/metadata/sequential_client.h"

namespace fencevol::bench {

Task<Status> SequentialClient::open_disk(std::string socket_path, std::string disk_name) {
  disk_name_ = std::move(disk_name);
  NbdConnection::Handler& handler = *this;
  connection_.emplace(loop_, socket_path, disk_name_, handler);
  return wait_for_reply();
}

Task<Status> SequentialClient::save_write(SectorRange range, Version version) {
  content_.generate_sectors(range.first, version,
                            connection_->send_request(Command::write, range).payload);
  return flush_after_reply();
}

Task<Status> SequentialClient::save_trim(SectorRange range) {
  connection_->send_trim(range);
  return flush_after_reply();
}

Task<Status> SequentialClient::save_allocation(SectorRange range) {
  connection_->send_allocation(range);
  return flush_after_reply();
}

Task<Status> SequentialClient::verify_range(SectorRange range, Version version) {
  connection_->send_request(Command::read, range);
  if (const Status status = co_await wait_for_reply(); !status) {
    co_return status;
  }
  for (size_t index = 0; index < range.count; ++index) {
    const Result<Version> found = content_.decode_version(
        range.first + index, ByteView(reply_data_).subspan(index * sector_size, sector_size));
    if (found != version) {
      co_return make_error(ErrorCode::corruption, "sector {} of {}: expected version {}, got {}",
                           range.first + index, disk_name_, version,
                           found ? std::to_string(*found) : found.error().message);
    }
  }
  co_return {};
}

Task<Status> SequentialClient::wait_for_reply() {
  co_return co_await await_callback<Status>([this](auto done) { on_reply_ = std::move(done); });
}

Task<Status> SequentialClient::flush_after_reply() {
  if (const Status status = co_await wait_for_reply(); !status) {
    co_return status;
  }
  connection_->send_request(Command::flush, {});
  co_return co_await wait_for_reply();
}

void SequentialClient::on_reply(NbdConnection::Slot /*slot*/, uint32_t error, ByteView data) {
  reply_data_.assign(data.begin(), data.end());
  if (error == 0) {
    finish_request({});
  } else {
    finish_request(make_error(ErrorCode::io_error, "{} answered with errno {}", disk_name_, error));
  }
}

// The waiting task may destroy the connection, so it resumes outside the connection's handler.
void SequentialClient::finish_request(Status status) {
  if (on_reply_) {
    loop_.post([done = std::exchange(on_reply_, nullptr), status = std::move(status)]() mutable {
      done(std::move(status));
    });
  }
}

}  // namespace fencevol::bench
