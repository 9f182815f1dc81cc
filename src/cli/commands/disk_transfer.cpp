#include "cli/commands/disk_transfer.h"

#include <unistd.h>

#include <csignal>

#include "base/units.h"
#include "cli/commands/disk_commands.h"
#include "cli/pair_set.h"
#include "host/disk/catalog/disk_name.h"
#include "monitor/monitor_admin.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/reactor.h"

namespace fencevol {
namespace {

// A piece stays in the processor's cache between its copies, and delays the host's other clients
// less than one of max_transfer_length.
constexpr uint64_t max_piece_size = max_transfer_length / 4;
// A worker waits for a flush after this much, so an import has about that much dirty data for each
// worker, and leaves the host's dirty limit to other clients.
constexpr uint64_t flush_interval_bytes = mebibyte;
constexpr Duration poll_interval = 200ms;
// The host ends a session that sends no request for some minutes.
constexpr Duration keep_alive_interval = 10s;
constexpr Duration logged_progress_interval = 5s;
constexpr Duration max_cleanup_timeout = 20s;
constexpr int max_cleanup_attempt_count = 10;
constexpr Duration min_signal_repetition_delay = 1s;

volatile std::sig_atomic_t is_interrupted = 0;

// The first signal sets `is_interrupted`, and a later SIGINT or SIGTERM ends the process. One event
// can send a signal twice: timeout(1) does so at once, and a hangup again when the shell exits.
void handle_termination_signal(int signal_number) {
  static TimePoint first_signal_time;
  if (is_interrupted == 0) {
    first_signal_time = read_boot_clock();
    is_interrupted = 1;
  } else if (signal_number != SIGHUP &&
             read_boot_clock() - first_signal_time >= min_signal_repetition_delay) {
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  }
}

void catch_termination_signals() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    if (::sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler != SIG_IGN) {
      action.sa_handler = handle_termination_signal;
      action.sa_flags = SA_RESTART;
      ::sigaction(signal_number, &action, nullptr);
    }
  }
}

Task<Result<uint64_t>> fetch_epoch_number(AdminContext context, PairIndex pair, Duration timeout) {
  Result<ClusterStatus> status = co_await wait_for_quorum({context.loop, context.cluster}, timeout);
  if (status && pair != PairIndex{}) {
    const PairSet pairs(context, status->view.added_targets);
    if (to_integer(pair) >= pairs.get_count()) {
      co_return make_error(ErrorCode::unavailable, "the monitors do not report pair {}", pair);
    }
    status = co_await wait_for_quorum(pairs.get_context(pair), timeout);
  }
  if (status && !status->has_quorum) {
    co_return make_error(ErrorCode::unavailable, "the monitors have no quorum");
  }
  co_return status.map([](const ClusterStatus& value) { return value.view.volume_epoch; });
}

Task<Status> check_volume_epoch(AdminContext context, VolumeEpoch epoch, Duration timeout) {
  const Result<uint64_t> number = co_await fetch_epoch_number(context, epoch.pair, timeout);
  if (number && *number != epoch.number) {
    co_return make_error(ErrorCode::stale, "`force` has rolled back pair {} during the command",
                         epoch.pair);
  }
  co_return number.map([](uint64_t) {});
}

}  // namespace

DiskTransfer::DiskTransfer(EventLoop& loop, const NodeConfig& host, bool is_quiet, Duration timeout)
    : loop_(loop),
      client_(loop, host, timeout),
      is_quiet_(is_quiet),
      is_terminal_(::isatty(STDERR_FILENO) != 0),
      start_time_(loop.get_time()),
      next_log_time_(start_time_ + logged_progress_interval),
      next_keep_alive_time_(start_time_ + keep_alive_interval),
      next_flush_bytes_(flush_interval_bytes),
      poll_timer_(loop.create_timer([this] { poll_state(); })) {
  catch_termination_signals();
  poll_timer_->start(poll_interval);
}

Task<Result<DiskInfo>> DiskTransfer::open_disk(std::string name, bool is_writable) {
  Result<DiskInfo> disk = co_await client_.run_command(TransferOpen{name, is_writable});
  size_ = disk ? disk->size : 0;
  co_return disk;
}

Task<Status> DiskTransfer::write_runs(uint64_t offset, ByteView data,
                                      std::vector<ImageRange> runs) {
  if (runs.empty()) {
    co_return co_await keep_session_alive();
  }
  Status status = co_await for_each_index(runs.size(), runs.size(), [&](uint64_t index) {
    const ByteView bytes = data.subspan(runs[index].offset, runs[index].length);
    data_bytes_ += bytes.size();
    return run_command(TransferWrite{offset + runs[index].offset, bytes});
  });
  if (status && data_bytes_ >= next_flush_bytes_) {
    next_flush_bytes_ = data_bytes_ + flush_interval_bytes;
    status = co_await run_command(TransferFlush{});
  }
  co_return status;
}

Task<Status> DiskTransfer::keep_session_alive() {
  if (loop_.get_time() >= next_keep_alive_time_) {
    next_keep_alive_time_ = loop_.get_time() + keep_alive_interval;
    co_return co_await run_command(TransferFlush{});
  }
  co_await await_callback([this](auto done) { loop_.post(std::move(done)); });
  co_return check_interruption();
}

std::vector<std::pair<ImageRange, bool>> DiskTransfer::split_runs(
    const std::vector<AllocationRun>& runs, bool includes_holes) {
  std::vector<std::pair<ImageRange, bool>> pieces;
  for (const AllocationRun& run : runs) {
    uint64_t offset = std::exchange(position_, position_ + run.length);
    while (offset < position_ && (run.is_allocated || includes_holes)) {
      const uint64_t length =
          std::min(max_piece_size - offset % max_piece_size, position_ - offset);
      pieces.emplace_back(ImageRange{offset, length}, run.is_lost);
      offset += length;
    }
  }
  return pieces;
}

Task<Status> DiskTransfer::finish_transfer(Status status) {
  if (status) {
    status = co_await run_command(TransferClose{});
  }
  status = status.and_then(check_interruption);
  poll_timer_->cancel();
  if (!status) {
    client_.abort_requests(status.error());
  }
  if (!is_quiet_ && (status || is_terminal_)) {
    print_progress("\n");
  }
  co_return status;
}

Status DiskTransfer::check_interruption() {
  return is_interrupted == 0 ? Status{} : make_error(ErrorCode::unavailable, "interrupted");
}

void DiskTransfer::poll_state() {
  poll_timer_->start(poll_interval);
  if (const Status status = check_interruption(); !status) {
    client_.abort_requests(status.error());
  } else if (!is_quiet_ && (is_terminal_ || loop_.get_time() >= next_log_time_)) {
    next_log_time_ = loop_.get_time() + logged_progress_interval;
    print_progress(is_terminal_ ? "" : "\n");
  }
}

void DiskTransfer::print_progress(std::string_view line_end) const {
  const uint64_t elapsed_ms = std::max<int64_t>((loop_.get_time() - start_time_) / 1ms, 1);
  print_to_standard_error(
      fmt::format("{}{}{}% of {}, {} of data, {}/s{}", is_terminal_ ? "\r\x1b[K" : "",
                  is_verifying_ ? "verified " : "", 100 * position_ / std::max<uint64_t>(size_, 1),
                  format_rounded_size(size_), format_rounded_size(data_bytes_),
                  format_rounded_size(data_bytes_ * 1000 / elapsed_ms), line_end));
}

Task<Result<const NodeConfig*>> select_host(AdminContext context, std::string name) {
  co_return name.empty() ? co_await find_ready_host(context)
                         : find_node(context.cluster, NodeRole::host, name);
}

Task<Result<VolumeEpoch>> create_temporary_disk(AdminContext context, std::string name,
                                                uint64_t size, DiskPolicy policy,
                                                Duration timeout) {
  if (const Status status =
          co_await create_disks(context, std::vector{name}, size, policy, timeout);
      !status) {
    co_return forward_error(status);
  }
  const Result<PairIndex> pair = co_await find_disk_pair(context, std::move(name), timeout);
  if (!pair) {
    co_return forward_error(pair);
  }
  const Result<uint64_t> number = co_await fetch_epoch_number(context, *pair, timeout);
  co_return number.map([&pair](uint64_t value) { return VolumeEpoch{*pair, value}; });
}

// The command can be delayed for any time between two requests, so it also tests after the last.
Task<Status> publish_filled_disk(AdminContext context, std::string temporary_name, std::string name,
                                 VolumeEpoch epoch, Duration timeout) {
  Status status = co_await check_volume_epoch(context, epoch, timeout);
  if (status) {
    status = co_await rename_disk(context, std::move(temporary_name), name, timeout);
  }
  if (!status) {
    co_return status;
  }
  co_return add_error_context(fmt::format("disk '{}' exists, but may be incomplete", name),
                              co_await check_volume_epoch(context, epoch, timeout));
}

// The deletion is refused until the host has noticed that the transfer's connection is closed.
Task<> delete_incomplete_disk(AdminContext context, std::string name, Duration timeout) {
  for (int attempt = 1;; ++attempt) {
    const Status status =
        co_await delete_disks(context, std::vector{name}, std::min(timeout, max_cleanup_timeout));
    if (status || status.error().code == ErrorCode::not_found) {
      co_return;
    }
    if (status.error().code != ErrorCode::busy || attempt == max_cleanup_attempt_count) {
      print_note(fmt::format("run `fencevol disk delete {}`, which failed here: {}", name,
                             status.error().message));
      co_return;
    }
    co_await sleep_for(context.loop, poll_interval);
  }
}

std::string make_temporary_disk_name(EventLoop& loop, std::string_view final_name) {
  const std::string prefix = fmt::format("incomplete-import-{:016x}", loop.get_random());
  const std::string name = fmt::format("{}-{}", prefix, final_name);
  return name.size() <= max_disk_name_size ? name : prefix;
}

}  // namespace fencevol
