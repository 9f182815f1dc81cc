#include "cli/commands/image_commands.h"

#include "base/units.h"
#include "cli/commands/disk_commands.h"
#include "cli/commands/disk_transfer.h"
#include "cli/commands/image_file.h"
#include "cli/commands/image_format.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// Copies between a disk and an image or a snapshot.
class Transfer : public DiskTransfer {
 public:
  Transfer(EventLoop& loop, const NodeConfig& host, const ImageOptions& options, Duration timeout)
      : DiskTransfer(loop, host, options.is_quiet, timeout), salvages_(options.salvages) {}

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

  // Sets digest_, and writes the data to the disk unless `is_verifying` is set.
  Task<Status> read_image(const SourceImage& image, bool is_verifying) {
    start_pass(is_verifying);
    if (Status status = image.drop_device_cache(); !status) {
      co_return status;
    }
    const size_t count = is_verifying ? 1 : worker_count;
    co_return co_await for_each_index(count, count, [&](uint64_t) { return import_pieces(image); });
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
    Bytes buffer(max_transfer_length);
    while (position_ < size_) {
      const uint64_t data_offset = image.skip_hole(position_);
      if (data_offset == size_) {
        position_ = size_;
        break;
      }
      const uint64_t offset = data_offset / max_transfer_length * max_transfer_length;
      position_ = std::min(size_, offset + max_transfer_length);
      const MutableByteView data = MutableByteView(buffer).first(position_ - offset);
      if (Status status = co_await import_piece(image, offset, data); !status) {
        client_.abort_requests(status.error());
        co_return status;
      }
    }
    co_return {};
  }

  Task<Status> import_piece(const SourceImage& image, uint64_t offset, MutableByteView data) {
    if (Status status = image.read_bytes(offset, data); !status) {
      co_return status;
    }
    digest_ += compute_transfer_digest(offset, data, digest_key_);
    if (is_verifying_) {
      co_return co_await keep_session_alive();
    }
    co_return co_await write_runs(offset, data, find_nonzero_runs(data));
  }

  Task<Status> copy_piece(TransferClient& source, ImageRange piece) {
    const Result<Bytes> data = co_await source.run_command(
        TransferRead{piece.offset, static_cast<uint32_t>(piece.length)});
    if (!data) {
      co_return forward_error(data);
    }
    co_return co_await write_runs(piece.offset, *data, find_nonzero_runs(*data));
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
    const auto length = static_cast<uint32_t>(piece.length);
    Result<Bytes> data;
    Result<uint64_t> digest;
    if (image == nullptr) {
      digest = co_await client_.run_command(TransferDigest{piece.offset, length, digest_key_});
    } else {
      data = co_await client_.run_command(TransferRead{piece.offset, length, digest_key_});
      digest = data.map([&](const Bytes& bytes) {
        return compute_transfer_digest(piece.offset, bytes, digest_key_);
      });
    }
    if (Status status = check_interruption(); !status) {
      co_return status;
    }
    if (!digest && is_read_failure(digest.error())) {
      co_return co_await salvage_piece(image, piece, digest.error());
    }
    if (!digest) {
      co_return forward_error(digest);
    }
    digest_ += *digest;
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

  const bool salvages_;
  uint64_t digest_ = 0;
  const uint64_t digest_key_ = loop_.get_random();
  std::vector<DiskRange> unreadable_ranges_;
  std::vector<DiskRange> cache_only_ranges_;
  std::vector<ImageRange> copied_pieces_;  // Empty unless `salvages_` is set.
};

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

// Creates a disk under a temporary name, runs `fill` on it, and renames it to `options.disk_name`.
Task<Status> create_filled_disk(AdminContext context, const NodeConfig& host, ImageOptions options,
                                uint64_t size, DiskPolicy policy, Duration timeout,
                                Function<Task<Status>(Transfer&)> fill) {
  const std::string temporary_name = make_temporary_disk_name(context.loop, options.disk_name);
  Transfer transfer(context.loop, host, options, timeout);
  const Result<VolumeEpoch> epoch =
      co_await create_temporary_disk(context, temporary_name, size, policy, timeout);
  Status status = epoch.map([](const VolumeEpoch&) {});
  if (status) {
    status = (co_await transfer.open_disk(temporary_name, true)).map([](const DiskInfo&) {});
  }
  if (status) {
    status = co_await fill(transfer);
  }
  if (status) {
    status =
        co_await publish_filled_disk(context, temporary_name, options.disk_name, *epoch, timeout);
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
