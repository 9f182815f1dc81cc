// An NBD client for coroutines, with one request at a time.
#pragma once

#include "bench/load/nbd_connection.h"
#include "runtime/loop/task.h"

namespace fencevol::bench {

class SequentialClient final : private NbdConnection::Handler {
 public:
  SequentialClient(EventLoop& loop, const DiskContent& content) : loop_(loop), content_(content) {}

  Task<Status> open_disk(std::string socket_path, std::string disk_name);
  void close_disk() { connection_.reset(); }

  // These three send a flush after the request.
  Task<Status> save_write(SectorRange range, Version version);
  Task<Status> save_trim(SectorRange range);
  Task<Status> save_allocation(SectorRange range);

  // Fails unless every sector of `range` holds `version`, which is 0 for zeros.
  Task<Status> verify_range(SectorRange range, Version version);

 private:
  Task<Status> wait_for_reply();
  Task<Status> flush_after_reply();
  void finish_request(Status status);

  void on_open(uint64_t /*export_size*/) override { finish_request({}); }
  void on_reply(NbdConnection::Slot slot, uint32_t error, ByteView data) override;
  void on_disconnect(const Error& error) override { finish_request(tl::unexpected(error)); }

  EventLoop& loop_;
  DiskContent content_;
  std::string disk_name_;
  std::optional<NbdConnection> connection_;
  Bytes reply_data_;
  Callback<Status> on_reply_;
};

}  // namespace fencevol::bench
