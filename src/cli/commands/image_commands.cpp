#include "cli/commands/image_commands.h"

#include <unistd.h>

#include <csignal>

#include "base/checksum.h"
#include "base/units.h"
#include "cli/commands/disk_commands.h"
#include "cli/commands/image_file.h"
#include "cli/commands/image_format.h"
#include "cli/transfer_client.h"
#include "runtime/loop/concurrency.h"
#include "runtime/loop/reactor.h"

namespace fencevol {
namespace {

constexpr size_t worker_count = 12;
// An import flushes this often, so that it leaves the host's dirty limit to other clients.
constexpr uint64_t flush_interval_bytes = 16 * mebibyte;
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
  std::signal(SIGPIPE, SIG_IGN);  // The reader of the progress may exit.
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    if (::sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler != SIG_IGN) {
      action.sa_handler = handle_termination_signal;
      action.sa_flags = SA_RESTART;
      ::sigaction(signal_number, &action, nullptr);
    }
  }
}

// Copies one disk in pieces of at most max_transfer_length, and prints the progress.
class Transfer {
 public:
  Transfer(EventLoop& loop, const NodeConfig& host, const ImageOptions& options, Duration timeout)
      : loop_(loop),
        client_(loop, host, timeout),
        is_quiet_(options.is_quiet),
        salvages_(options.salvages),
        poll_timer_(loop.create_timer([this] { poll_state(); })) {
    catch_termination_signals();
    poll_timer_->start(poll_interval);
  }

  Task<Result<DiskInfo>> open_disk(std::string name, bool is_writable) {
    Result<DiskInfo> disk = co_await client_.run_command(TransferOpen{name, is_writable});
    size_ = disk ? disk->size : 0;
    co_return disk;
  }

  Task<Status> import_image(const SourceImage& image) {
    Status status = co_await read_image(image, /*is_verifying=*/false);
    if (status) {
      status = co_await run_command(TransferFlush{});  // TransferClose reports no flush error.
    }
    const uint64_t imported_digest = digest_;
    if (status) {
      status = co_await read_image(image, /*is_verifying=*/true);
    }
    if (status && digest_ != imported_digest) {
      status = make_error(ErrorCode::busy, "it changed during the import; stop its writer first");
    }
    co_return co_await finish_transfer(status);
  }

  // `source` has a snapshot of the disk's size open.
  Task<Status> import_snapshot(TransferClient& source) {
    Status status;
    while (status && position_ < size_) {
      const auto runs = co_await source.run_command(TransferAllocation{position_});
      if (!runs) {
        status = forward_error(runs);
        break;
      }
      const auto pieces = split_runs(*runs, /*includes_holes=*/false);
      status = co_await for_each_index(pieces.size(), worker_count, [&](uint64_t index) {
        return copy_piece(source, pieces[index].first);
      });
    }
    if (status) {
      status = co_await run_command(TransferFlush{});
    }
    co_return co_await finish_transfer(status);
  }

  Task<Status> export_image(DestinationImage& image, bool allows_changes) {
    Task<Status> copy = allows_changes ? read_disk(&image) : read_unchanged_disk(image);
    Status status = co_await copy;
    if (status && salvages_) {
      co_return co_await finish_salvage(image);
    }
    status = co_await finish_transfer(status);
    print_unreadable_ranges();
    co_return status.and_then([&] { return image.commit_image(); });
  }

 private:
  void print_unreadable_ranges() const {
    for (const DiskRange range : merge_ranges(unreadable_ranges_)) {
      print_note(fmt::format("unreadable, exported as zeros: offset {}, length {}", range.offset,
                             range.length));
    }
  }

  // Commits `image` first: each block that only the host's cache has takes a failing read to list.
  Task<Status> finish_salvage(DestinationImage& image) {
    if (!is_quiet_ && is_terminal_ && !unreadable_ranges_.empty()) {
      print_progress("\n");
    }
    print_unreadable_ranges();
    Status status = check_interruption().and_then([&] { return image.commit_image(); });
    if (!status) {
      co_return co_await finish_transfer(status);
    }
    status = co_await for_each_index(copied_pieces_.size(), worker_count, [this](uint64_t index) {
      return find_cache_only_ranges(copied_pieces_[index]);
    });
    status = co_await finish_transfer(status);
    for (const DiskRange range : merge_ranges(cache_only_ranges_)) {
      print_note(fmt::format(
          "unreadable on the targets, exported from the host's cache: offset {}, length {}",
          range.offset, range.length));
    }
    co_return add_error_context(
        "the image is complete, but the list of ranges that only the host's cache has is not",
        status);
  }

  // The revision shows every write, also one that is undone. The second read shows a change without
  // a write: a repair, or the loss of a fenced host's unflushed data.
  Task<Status> read_unchanged_disk(const DestinationImage& image) {
    const Result<uint64_t> revision = co_await client_.run_command(TransferWriteRevision{});
    if (!revision) {
      co_return forward_error(revision);
    }
    if (Status status = co_await read_disk(&image); !status) {
      co_return status;
    }
    const uint64_t exported_digest = digest_;
    if (Status status = co_await read_disk(nullptr); !status) {
      co_return status;
    }
    const Result<uint64_t> last_revision = co_await client_.run_command(TransferWriteRevision{});
    if (last_revision && (*last_revision != *revision || digest_ != exported_digest)) {
      co_return make_error(ErrorCode::busy,
                           "it changed during the export; stop or pause its writer, or add "
                           "--allow-changes to accept an inconsistent image");
    }
    co_return last_revision.map([](uint64_t) {});
  }

  void start_pass(bool is_verifying) {
    position_ = 0;
    digest_ = 0;
    is_verifying_ = is_verifying;
  }

  // The sum depends neither on the order of the pieces nor on whether holes are read.
  void add_to_digest(uint64_t offset, ByteView data, const std::vector<ImageRange>& nonzero_runs) {
    for (const ImageRange& run : nonzero_runs) {
      digest_ += compute_keyed_checksum(data.subspan(run.offset, run.length),
                                        digest_key_ + offset + run.offset);
    }
  }

  // Sets digest_, and writes the data to the disk unless `is_verifying` is set.
  Task<Status> read_image(const SourceImage& image, bool is_verifying) {
    start_pass(is_verifying);
    if (Status status = image.drop_device_cache(); !status) {
      co_return status;
    }
    co_return co_await for_each_index(worker_count, worker_count,
                                      [&](uint64_t) { return import_pieces(image); });
  }

  // Sets digest_, and writes the data to `image` unless that is null.
  Task<Status> read_disk(const DestinationImage* image) {
    start_pass(/*is_verifying=*/image == nullptr);
    Status status;
    while (status && position_ < size_) {
      const auto runs = co_await client_.run_command(TransferAllocation{position_});
      if (!runs) {
        co_return forward_error(runs);
      }
      status = co_await export_runs(image, *runs);
    }
    co_return status;
  }

  Task<Status> import_pieces(const SourceImage& image) {
    while (position_ < size_) {
      const uint64_t data_offset = image.skip_hole(position_);
      if (data_offset == size_) {
        position_ = size_;
        break;
      }
      const uint64_t offset = data_offset / max_transfer_length * max_transfer_length;
      position_ = std::min(size_, offset + max_transfer_length);
      if (Status status = co_await import_piece(image, {offset, position_ - offset}); !status) {
        client_.abort_requests(status.error());
        co_return status;
      }
    }
    co_return {};
  }

  Task<Status> import_piece(const SourceImage& image, ImageRange piece) {
    const Result<Bytes> data = image.read_range(piece);
    if (!data) {
      co_return forward_error(data);
    }
    const std::vector<ImageRange> runs = find_nonzero_runs(*data);
    add_to_digest(piece.offset, *data, runs);
    if (is_verifying_) {
      co_return co_await keep_session_alive();
    }
    co_return co_await write_runs(piece.offset, *data, runs);
  }

  Task<Status> copy_piece(TransferClient& source, ImageRange piece) {
    const Result<Bytes> data = co_await source.run_command(
        TransferRead{piece.offset, static_cast<uint32_t>(piece.length)});
    if (!data) {
      co_return forward_error(data);
    }
    co_return co_await write_runs(piece.offset, *data, find_nonzero_runs(*data));
  }

  // `runs` are relative to `data`, which belongs at `offset`.
  Task<Status> write_runs(uint64_t offset, ByteView data, std::vector<ImageRange> runs) {
    if (runs.empty()) {
      co_return co_await keep_session_alive();
    }
    Status status = co_await for_each_index(runs.size(), runs.size(), [&](uint64_t index) {
      const ByteView bytes = data.subspan(runs[index].offset, runs[index].length);
      data_bytes_ += bytes.size();
      return run_command(TransferWrite{offset + runs[index].offset, {bytes.begin(), bytes.end()}});
    });
    if (status && data_bytes_ >= next_flush_bytes_) {
      next_flush_bytes_ = data_bytes_ + flush_interval_bytes;
      status = co_await run_command(TransferFlush{});
    }
    co_return status;
  }

  // Returns to the event loop, which reports the progress of pieces that need no request.
  Task<Status> keep_session_alive() {
    if (loop_.get_time() >= next_keep_alive_time_) {
      next_keep_alive_time_ = loop_.get_time() + keep_alive_interval;
      co_return co_await run_command(TransferFlush{});
    }
    co_await await_callback([this](auto done) { loop_.post(std::move(done)); });
    co_return check_interruption();
  }

  // Advances position_ past `runs`. Returns their pieces, each with AllocationRun::is_lost.
  std::vector<std::pair<ImageRange, bool>> split_runs(const std::vector<AllocationRun>& runs,
                                                      bool includes_holes) {
    std::vector<std::pair<ImageRange, bool>> pieces;
    for (const AllocationRun& run : runs) {
      uint64_t offset = std::exchange(position_, position_ + run.length);
      for (; offset < position_ && (run.is_allocated || includes_holes);
           offset += max_transfer_length) {
        pieces.emplace_back(
            ImageRange{offset, std::min<uint64_t>(max_transfer_length, position_ - offset)},
            run.is_lost);
      }
    }
    return pieces;
  }

  Task<Status> export_runs(const DestinationImage* image, const std::vector<AllocationRun>& runs) {
    const auto pieces = split_runs(runs, image != nullptr && !image->is_sparse());
    const uint64_t end = position_;
    Status status = co_await for_each_index(pieces.size(), worker_count, [&](uint64_t index) {
      const auto [piece, is_lost] = pieces[index];
      position_ = piece.offset;
      return is_lost && salvages_ ? export_zeros(image, piece) : export_piece(image, piece);
    });
    position_ = end;
    co_return status;
  }

  Task<Status> export_piece(const DestinationImage* image, ImageRange piece) {
    const Result<Bytes> data = co_await client_.run_command(
        TransferRead{piece.offset, static_cast<uint32_t>(piece.length)});
    if (Status status = check_interruption(); !status) {
      co_return status;
    }
    if (!data && is_read_failure(data.error())) {
      co_return co_await salvage_piece(image, piece, data.error());
    }
    if (!data) {
      co_return forward_error(data);
    }
    add_to_digest(piece.offset, *data, find_nonzero_runs(*data));
    if (image == nullptr) {
      co_return {};
    }
    data_bytes_ += piece.length;
    if (salvages_) {
      copied_pieces_.push_back(piece);
    }
    co_return image->write_range(piece.offset, *data);
  }

  Task<Status> find_cache_only_ranges(ImageRange piece) {
    const Status status =
        co_await run_command(TransferVerify{piece.offset, static_cast<uint32_t>(piece.length)});
    if (status || !is_read_failure(status.error())) {
      co_return status;
    }
    if (Status interruption = check_interruption(); !interruption) {
      co_return interruption;
    }
    if (piece.length <= block_size) {
      append_range(cache_only_ranges_, {piece.offset, piece.length});
      co_return {};
    }
    co_return co_await for_each_block(
        piece, [this](ImageRange block) { return find_cache_only_ranges(block); });
  }

  static bool is_read_failure(const Error& error) {
    return error.code == ErrorCode::corruption || error.code == ErrorCode::unavailable;
  }

  template <class Factory>
  static Task<Status> for_each_block(ImageRange piece, Factory create_task) {
    co_return co_await for_each_index(
        divide_round_up(piece.length, block_size), worker_count, [&](uint64_t index) {
          const uint64_t offset = index * block_size;
          return create_task(
              {piece.offset + offset, std::min<uint64_t>(block_size, piece.length - offset)});
        });
  }

  Task<Status> salvage_piece(const DestinationImage* image, ImageRange piece, Error error) {
    if (!salvages_) {
      co_return make_error(error.code, "{}; add --salvage to export the readable ranges",
                           error.message);
    }
    if (piece.length <= block_size) {
      co_return co_await export_zeros(image, piece);
    }
    co_return co_await for_each_block(
        piece, [this, image](ImageRange block) { return export_piece(image, block); });
  }

  Task<Status> export_zeros(const DestinationImage* image, ImageRange piece) {
    if (image == nullptr) {
      co_return {};
    }
    append_range(unreadable_ranges_, {piece.offset, piece.length});
    co_return image->is_sparse() ? Status{} : image->write_range(piece.offset, Bytes(piece.length));
  }

  template <class Command>
  Task<Status> run_command(Command command) {
    co_return (co_await client_.run_command(std::move(command))).map([](std::monostate) {});
  }

  Task<Status> finish_transfer(Status status) {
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

  static Status check_interruption() {
    return is_interrupted == 0 ? Status{} : make_error(ErrorCode::unavailable, "interrupted");
  }

  void poll_state() {
    poll_timer_->start(poll_interval);
    if (const Status status = check_interruption(); !status) {
      client_.abort_requests(status.error());
    } else if (!is_quiet_ && (is_terminal_ || loop_.get_time() >= next_log_time_)) {
      next_log_time_ = loop_.get_time() + logged_progress_interval;
      print_progress(is_terminal_ ? "" : "\n");
    }
  }

  void print_progress(std::string_view line_end) const {
    const uint64_t elapsed_ms = std::max<int64_t>((loop_.get_time() - start_time_) / 1ms, 1);
    print_to_standard_error(fmt::format(
        "{}{}{}% of {}, {} of data, {}/s{}", is_terminal_ ? "\r\x1b[K" : "",
        is_verifying_ ? "verified " : "", 100 * position_ / std::max<uint64_t>(size_, 1),
        format_rounded_size(size_), format_rounded_size(data_bytes_),
        format_rounded_size(data_bytes_ * 1000 / elapsed_ms), line_end));
  }

  EventLoop& loop_;
  TransferClient client_;
  const bool is_quiet_;
  const bool salvages_;
  const bool is_terminal_ = ::isatty(STDERR_FILENO) != 0;
  const TimePoint start_time_ = loop_.get_time();
  TimePoint next_log_time_ = start_time_ + logged_progress_interval;
  std::unique_ptr<Timer> poll_timer_;
  uint64_t size_ = 0;
  uint64_t position_ = 0;  // The pieces before it have been started.
  uint64_t data_bytes_ = 0;
  uint64_t digest_ = 0;
  const uint64_t digest_key_ = loop_.get_random();
  bool is_verifying_ = false;  // The source is being read for the second time.
  TimePoint next_keep_alive_time_ = start_time_ + keep_alive_interval;
  std::vector<DiskRange> unreadable_ranges_;
  std::vector<DiskRange> cache_only_ranges_;
  std::vector<ImageRange> copied_pieces_;  // Empty unless `salvages_` is set.
  uint64_t next_flush_bytes_ = flush_interval_bytes;
};

Task<Result<const NodeConfig*>> select_host(AdminContext context, std::string name) {
  co_return name.empty() ? co_await find_ready_host(context)
                         : find_node(context.cluster, NodeRole::host, name);
}

Result<SourceImage> open_raw_image(const ImageOptions& options) {
  Result<SourceImage> image = SourceImage::open_image(options.path);
  if (!image) {
    return image;
  }
  if (image->get_size() == 0) {
    return make_error(ErrorCode::invalid_argument, "{} is empty", options.path);
  }
  if (!options.is_immutable && !image->detects_all_writes()) {
    return make_error(
        ErrorCode::invalid_argument,
        "a write to {} during the import could go undetected, because it is a block "
        "device, a file of a network, FUSE or unknown file system, or another user's "
        "file in memory; take a snapshot or stop its writers on all machines, and add "
        "--immutable",
        options.path);
  }
  if (options.is_raw) {
    return image;
  }
  const auto format = detect_container_format(*image);
  if (!format) {
    return forward_error(format);
  }
  if (*format) {
    return make_error(
        ErrorCode::invalid_argument,
        "the format of {} is {}, and only raw images are imported; unpack it or "
        "run `qemu-img convert -O raw` first, or add --raw to copy its bytes unchanged",
        options.path, **format);
  }
  return image;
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

// Creates a disk under a temporary name, runs `fill` on it, and renames it to `options.disk_name`.
Task<Status> create_filled_disk(AdminContext context, const NodeConfig& host, ImageOptions options,
                                uint64_t size, DiskPolicy policy, Duration timeout,
                                Function<Task<Status>(Transfer&)> fill) {
  const std::string temporary_name =
      fmt::format("incomplete-import-{:016x}", context.loop.get_random());
  Transfer transfer(context.loop, host, options, timeout);
  Status status =
      co_await create_disks(context, std::vector{temporary_name}, size, policy, timeout);
  if (status) {
    status = (co_await transfer.open_disk(temporary_name, true)).map([](const DiskInfo&) {});
  }
  if (status) {
    status = co_await fill(transfer);
  }
  if (status) {
    status = co_await rename_disk(context, temporary_name, options.disk_name, timeout);
  }
  if (!status) {
    co_await delete_incomplete_disk(context, temporary_name, timeout);
  }
  co_return status;
}

Task<Status> import_unchanged_image(Transfer& transfer, const SourceImage& image) {
  co_return (co_await transfer.import_image(image)).and_then([&] {
    return image.check_unchanged();
  });
}

Task<Status> copy_to_disk(AdminContext context, std::string snapshot, ImageOptions options,
                          DiskPolicy policy, Duration timeout) {
  const Result<const NodeConfig*> host = co_await select_host(context, options.host_name);
  if (!host) {
    co_return forward_error(host);
  }
  TransferClient source(context.loop, **host, timeout);
  const TransferOpen open{snapshot};
  const Result<DiskInfo> info = co_await source.run_command(open);
  if (!info) {
    co_return forward_error(info);
  }
  if (!info->is_snapshot) {
    co_return make_error(ErrorCode::invalid_argument, "'{}' is a disk, not a snapshot", snapshot);
  }
  const Status status = co_await create_filled_disk(
      context, **host, options, info->size, policy, timeout,
      [&source](Transfer& transfer) { return transfer.import_snapshot(source); });
  co_return add_error_context(fmt::format("cannot copy '{}' to '{}'", snapshot, options.disk_name),
                              status);
}

}  // namespace

Task<Status> import_disk(AdminContext context, ImageOptions options, DiskPolicy policy,
                         Duration timeout) {
  const Result<SourceImage> image = open_raw_image(options);
  if (!image) {
    co_return forward_error(image);
  }
  Status status = co_await check_name_is_free(context, options.disk_name, timeout);
  if (!status) {
    co_return status;
  }
  const Result<const NodeConfig*> host = co_await select_host(context, options.host_name);
  if (!host) {
    co_return forward_error(host);
  }
  status = co_await create_filled_disk(
      context, **host, options, image->get_size(), policy, timeout,
      [&image](Transfer& transfer) { return import_unchanged_image(transfer, *image); });
  co_return add_error_context(fmt::format("cannot import {}", options.path), status);
}

Task<Status> copy_snapshot(AdminContext context, CloneRequest request, Duration timeout) {
  if (request.may_exist) {
    co_return make_error(ErrorCode::invalid_argument,
                         "--if-not-exists cannot recognize a copy in another pair");
  }
  for (const std::string& name : request.names) {
    if (std::ranges::count(request.names, name) > 1) {
      co_return make_error(ErrorCode::invalid_argument, "disk name '{}' is repeated", name);
    }
    if (Status status = co_await check_name_is_free(context, name, timeout); !status) {
      co_return status;
    }
  }
  for (const std::string& name : request.names) {
    const ImageOptions options{.disk_name = name};
    const Status status =
        co_await copy_to_disk(context, request.snapshot, options, request.policy, timeout);
    if (!status) {
      co_return name == request.names.front()
          ? status
          : add_error_context(fmt::format("the disks before '{}' were created", name), status);
    }
  }
  co_return {};
}

Task<Status> export_disk(AdminContext context, ImageOptions options, Duration timeout) {
  const Result<const NodeConfig*> host = co_await select_host(context, options.host_name);
  if (!host) {
    co_return forward_error(host);
  }
  const DiskUsers users = co_await find_disk_users(context, options.disk_name);
  Transfer transfer(context.loop, **host, options, timeout);
  const Result<DiskInfo> disk = co_await transfer.open_disk(options.disk_name, false);
  DestinationImage image;
  Status status = disk.and_then([&](const DiskInfo& info) {
    return image.create_image(options.path, info.size, options.may_overwrite);
  });
  if (!status) {
    co_return status;
  }
  if (!users.hosts.empty() && !disk->is_snapshot) {
    print_note(fmt::format(
        "warning: disk '{}' is open on {}; the image is not a snapshot if a client writes",
        options.disk_name, users.hosts.front()));
  }
  status = co_await transfer.export_image(image, options.allows_changes || disk->is_snapshot);
  co_return add_error_context(fmt::format("cannot export disk '{}'", options.disk_name), status);
}

}  // namespace fencevol
