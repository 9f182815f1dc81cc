// What the commands that import and export share: a disk that is open on a host's TLS port, the
// progress, and the handling of termination signals.
#pragma once

#include "cli/commands/image_file.h"
#include "cli/transfer_client.h"

namespace fencevol {

class DiskTransfer {
 public:
  DiskTransfer(EventLoop& loop, const NodeConfig& host, bool is_quiet, Duration timeout);

  Task<Result<DiskInfo>> open_disk(std::string name, bool is_writable);

 protected:
  static constexpr size_t worker_count = 12;

  template <class Command>
  Task<Status> run_command(Command command) {
    co_return (co_await client_.run_command(std::move(command))).map([](std::monostate) {});
  }
  // `runs` are relative to `data`, which belongs at `offset`.
  Task<Status> write_runs(uint64_t offset, ByteView data, std::vector<ImageRange> runs);
  // Returns to the event loop, which reports the progress of pieces that need no request.
  Task<Status> keep_session_alive();
  // Advances position_ past `runs`. Returns their pieces, each with AllocationRun::is_lost. No
  // piece crosses a multiple of max_transfer_length.
  std::vector<std::pair<ImageRange, bool>> split_runs(const std::vector<AllocationRun>& runs,
                                                      bool includes_holes);
  // Closes the disk if `status` is no error, and otherwise the connection.
  Task<Status> finish_transfer(Status status);
  static Status check_interruption();
  void print_progress(std::string_view line_end) const;

  EventLoop& loop_;
  TransferClient client_;
  const bool is_quiet_;
  const bool is_terminal_;
  uint64_t size_ = 0;
  uint64_t position_ = 0;  // The pieces before it have been started.
  uint64_t data_bytes_ = 0;
  bool is_verifying_ = false;  // The source is being read for the second time.

 private:
  void poll_state();

  const TimePoint start_time_;
  TimePoint next_log_time_;
  TimePoint next_keep_alive_time_;
  uint64_t next_flush_bytes_;
  std::unique_ptr<Timer> poll_timer_;
};

// Returns the first ready host if `name` is empty.
Task<Result<const NodeConfig*>> select_host(AdminContext context, std::string name);
// The result ends with `final_name` if that fits, so that a killed command's disk can be found.
std::string make_temporary_disk_name(EventLoop& loop, std::string_view final_name);
// A rollback by `force` can discard committed writes, and ends only a transfer that is still open.
struct VolumeEpoch {
  PairIndex pair{};
  uint64_t number = 0;
};
Task<Result<VolumeEpoch>> create_temporary_disk(AdminContext context, std::string name,
                                                uint64_t size, DiskPolicy policy, Duration timeout);
// Renames a filled disk. It fails if its pair has been rolled back since `epoch`.
Task<Status> publish_filled_disk(AdminContext context, std::string temporary_name, std::string name,
                                 VolumeEpoch epoch, Duration timeout);
// Prints a note if it fails.
Task<> delete_incomplete_disk(AdminContext context, std::string name, Duration timeout);

}  // namespace fencevol
