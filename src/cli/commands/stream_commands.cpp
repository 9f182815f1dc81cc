#include "cli/commands/stream_commands.h"

#include <unistd.h>

#include "cli/commands/disk_commands.h"
#include "cli/commands/disk_transfer.h"
#include "cli/commands/snapshot_commands.h"
#include "cli/commands/snapshot_stream.h"
#include "cli/host_requests.h"
#include "host/disk/catalog/disk_name.h"
#include "host/disk/layers/layer_reader.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

// Reading this many zeros costs about as much as another request.
constexpr uint64_t max_bridged_hole_size = 16 * kibibyte;
// Far more than the extents that the workers of an export have in flight.
constexpr size_t max_pending_extent_count = 1024;
static_assert(extent_size <= max_transfer_length);

std::vector<AllocationRun> bridge_short_holes(const std::vector<AllocationRun>& runs) {
  std::vector<AllocationRun> bridged_runs;
  for (const AllocationRun& run : runs) {
    const bool is_read = run.is_allocated || run.length <= max_bridged_hole_size;
    if (bridged_runs.empty() || bridged_runs.back().is_allocated != is_read) {
      bridged_runs.push_back({0, is_read});
    }
    bridged_runs.back().length += run.length;
  }
  return bridged_runs;
}

// Returns the identity under which a stream has the snapshot. `force` may have changed the content
// of an unverified one, so that gets a new identity.
Result<StreamSnapshot> identify_snapshot(EventLoop& loop, const std::vector<SnapshotInfo>& infos,
                                         const std::string& name) {
  const auto info = std::ranges::find(infos, name, &SnapshotInfo::name);
  if (info == infos.end()) {
    return make_error(ErrorCode::not_found, "snapshot '{}' does not exist", name);
  }
  return StreamSnapshot{name, info->is_verified ? info->content_id : loop.get_random()};
}

class StreamExport : public DiskTransfer {
 public:
  StreamExport(AdminContext context, const NodeConfig& host, const StreamOptions& options,
               Duration timeout)
      : DiskTransfer(context.loop, host, options.is_quiet, timeout),
        context_(context),
        base_name_(options.base_name),
        timeout_(timeout) {}

  Task<Status> export_snapshot(SnapshotName name) {
    const Result<StreamHeader> header = co_await open_snapshots(std::move(name));
    Status status = header.map([](const StreamHeader&) {});
    if (status) {
      status = co_await write_record(*header);
    }
    while (status && position_ < size_) {
      status = co_await export_next_runs();
    }
    if (status) {
      status = co_await write_record(StreamEnd{});
    }
    co_return co_await finish_transfer(status);
  }

 private:
  // Both snapshots are open before they are listed, so their names keep their meaning.
  Task<Result<StreamHeader>> open_snapshots(SnapshotName name) {
    const Result<DiskInfo> disk = co_await open_disk(name.disk + "@" + name.snapshot, false);
    if (!disk) {
      co_return forward_error(disk);
    }
    if (!disk->is_snapshot) {
      co_return make_error(ErrorCode::invalid_argument, "it is a disk, not a snapshot");
    }
    if (const auto runs = co_await query_runs(); !runs) {
      co_return forward_error(runs);
    }
    const ListSnapshotsRequest request{name.disk};
    const auto infos = co_await query_host(context_, request, timeout_);
    if (!infos) {
      co_return forward_error(infos);
    }
    const Result<StreamSnapshot> snapshot = identify_snapshot(loop_, *infos, name.snapshot);
    if (!snapshot || base_name_.empty()) {
      co_return snapshot.map([&](const auto& value) { return StreamHeader{value, size_}; });
    }
    co_return identify_snapshot(loop_, *infos, base_name_).map([&](const StreamSnapshot& base) {
      return StreamHeader{*snapshot, size_, base};
    });
  }

  // Without a base, the changes are the stored blocks. TransferAllocation has whole extents.
  Task<Result<std::vector<AllocationRun>>> query_runs() {
    return client_.run_command(TransferChanges{base_name_, position_});
  }

  Task<Status> export_next_runs() {
    const auto runs = co_await query_runs();
    if (!runs) {
      co_return forward_error(runs);
    }
    const auto pieces = split_runs(base_name_.empty() ? bridge_short_holes(*runs) : *runs,
                                   /*includes_holes=*/false);
    co_return co_await for_each_index(pieces.size(), worker_count, [&](uint64_t index) {
      return export_piece(pieces[index].first);
    });
  }

  Task<Status> export_piece(ImageRange piece) {
    const Result<Bytes> data = co_await client_.run_command(
        TransferRead{piece.offset, static_cast<uint32_t>(piece.length)});
    if (!data) {
      co_return add_error_context(fmt::format("offset {}", piece.offset),
                                  Status(forward_error(data)));
    }
    std::vector<ImageRange> runs = find_nonzero_runs(*data);
    runs.push_back({piece.length, 0});
    Status status;
    uint64_t previous_end = 0;
    for (const ImageRange run : runs) {
      if (status && run.offset > previous_end && !base_name_.empty()) {
        status = co_await write_record(StreamZeros{
            piece.offset + previous_end, static_cast<uint32_t>(run.offset - previous_end)});
      }
      if (status && run.length > 0) {
        const ByteView bytes = ByteView(*data).subspan(run.offset, run.length);
        StreamRecord record = StreamData{piece.offset + run.offset, {bytes.begin(), bytes.end()}};
        data_bytes_ += run.length;
        status = co_await write_record(std::move(record));
      }
      previous_end = run.offset + run.length;
    }
    co_return status;
  }

  Task<Status> write_record(StreamRecord record) {
    return writer_.write_record(std::move(record), [this] { return keep_session_alive(); });
  }

  const AdminContext context_;
  const std::string base_name_;
  const Duration timeout_;
  StreamWriter writer_{STDOUT_FILENO};
};

class StreamImport : public DiskTransfer {
 public:
  StreamImport(EventLoop& loop, const NodeConfig& host, bool is_quiet, Duration timeout,
               StreamReader& reader)
      : DiskTransfer(loop, host, is_quiet, timeout), reader_(reader) {}

  // Succeeds once the whole stream is verified, and committed to the disk.
  Task<Status> fill_disk(std::string name) {
    Status status = (co_await open_disk(std::move(name), true)).map([](const DiskInfo&) {});
    if (status) {
      std::ignore = co_await for_each_index(worker_count, worker_count,
                                            [this](uint64_t) { return import_records(); });
      status = status_;
    }
    if (status) {
      status = co_await for_each_index(pending_zeros_.size(), worker_count, [this](uint64_t) {
        return zero_pending_blocks(pending_zeros_.begin()->first);
      });
    }
    if (status) {
      position_ = size_;
      status = co_await run_command(TransferFlush{});
    }
    co_return co_await finish_transfer(status);
  }

 private:
  Task<Status> import_records() {
    while (status_) {
      const Result<StreamRecord> record =
          co_await reader_.read_record([this] { return wait_for_input(); });
      if (record && std::holds_alternative<StreamEnd>(*record)) {
        break;
      }
      Status status = record.map([](const StreamRecord&) {});
      if (status) {
        status = co_await import_record(*record);
      }
      status_ = status_.and_then([&] { return status; });
    }
    co_return {};
  }

  // Another worker's failure ends the wait.
  Task<Status> wait_for_input() {
    co_return (co_await keep_session_alive()).and_then([this] { return status_; });
  }

  Task<Status> import_record(const StreamRecord& record) {
    if (const auto* write = std::get_if<StreamData>(&record)) {
      position_ = std::clamp(write->offset, position_, size_);
      const std::vector<ImageRange> runs{{0, write->data.size()}};
      co_return co_await write_runs(write->offset, write->data, runs);
    }
    if (const auto* zeros = std::get_if<StreamZeros>(&record)) {
      co_return co_await import_zeros(*zeros);
    }
    co_return make_error(ErrorCode::corruption, "the stream has a second header");
  }

  // The zeroing of a whole extent takes no space, whereas that of a part stores blocks of zeros
  // above the base. A stream has an extent in several records, in any order.
  Task<Status> import_zeros(StreamZeros zeros) {
    const uint32_t offset = zeros.offset % extent_size;
    if (zeros.length == 0 || (offset | zeros.length) % block_size != 0 ||
        zeros.length > extent_size - offset) {
      co_return co_await run_command(TransferZero{zeros.offset, zeros.length});
    }
    const uint64_t extent = zeros.offset / extent_size;
    pending_zeros_[extent] |= BlockMask::make_covering(offset, zeros.length);
    if (pending_zeros_[extent] == BlockMask::make_full()) {
      co_return co_await zero_pending_blocks(extent);
    }
    if (pending_zeros_.size() > max_pending_extent_count) {
      co_return co_await zero_pending_blocks(pending_zeros_.begin()->first);
    }
    co_return co_await keep_session_alive();
  }

  Task<Status> zero_pending_blocks(uint64_t extent) {
    std::vector<Task<Status>> tasks;
    for_each_block_run(
        pending_zeros_.extract(extent).mapped(), {0, extent_size}, [&](ByteRange run) {
          tasks.push_back(run_command(TransferZero{extent * extent_size + run.offset, run.length}));
        });
    return run_concurrently(std::move(tasks), /*concurrency=*/1);
  }

  StreamReader& reader_;
  std::map<uint64_t, BlockMask> pending_zeros_;  // By extent.
  Status status_;                                // The first failure of any worker.
};

Task<Status> import_full_stream(AdminContext context, StreamImport& transfer, StreamHeader header,
                                std::string disk_name, DiskPolicy policy, Duration timeout) {
  Status status = co_await check_name_is_free(context, disk_name, timeout);
  if (!status) {
    co_return status;
  }
  const std::string temporary_name = make_temporary_disk_name(context.loop, disk_name);
  const std::vector<std::string> snapshots{temporary_name + "@" + header.snapshot.name};
  const Result<VolumeEpoch> epoch =
      co_await create_temporary_disk(context, temporary_name, header.size, policy, timeout);
  status = epoch.map([](const VolumeEpoch&) {});
  if (status) {
    status = co_await transfer.fill_disk(temporary_name);
  }
  if (status) {
    const CreateSnapshotsRequest request{snapshots, false, header.snapshot.content_id};
    status = co_await create_snapshots(context, request, timeout);
    if (status) {
      status = co_await publish_filled_disk(context, temporary_name, disk_name, *epoch, timeout);
    }
    if (!status) {
      const DeleteSnapshotsRequest deletion{snapshots, /*may_be_missing=*/true};
      std::ignore = co_await delete_snapshots(context, deletion, timeout);
    }
  }
  if (!status) {
    co_await delete_incomplete_disk(context, temporary_name, timeout);
  }
  co_return status;
}

Task<Status> import_difference(AdminContext context, StreamImport& transfer, StreamHeader header,
                               std::string disk_name, Duration timeout) {
  context.pair.reset();
  ImportDifferenceRequest request{
      .snapshot = disk_name + "@" + header.snapshot.name,
      .content_id = header.snapshot.content_id,
      .size = header.size,
      .base_name = header.base->name,
      .base_content_id = header.base->content_id,
      .temporary_name = make_temporary_disk_name(context.loop, disk_name)};
  Status status = co_await send_change(context, request, timeout);
  if (status) {
    status = co_await transfer.fill_disk(request.temporary_name);
  }
  if (status) {
    request.is_commit = true;
    status = co_await send_change(context, request, timeout, "snapshot list");
  }
  if (!status) {
    co_await delete_incomplete_disk(context, request.temporary_name, timeout);
  }
  co_return status;
}

}  // namespace

Task<Status> export_stream(AdminContext context, StreamOptions options, Duration timeout) {
  const Result<SnapshotName> name = parse_snapshot_name(options.name);
  if (!name) {
    co_return forward_error(name);
  }
  if (options.base_name.starts_with(name->disk + "@")) {
    options.base_name.erase(0, name->disk.size() + 1);
    if (options.base_name.empty()) {
      co_return make_error(ErrorCode::invalid_argument, "--since names no snapshot");
    }
  }
  if (::isatty(STDOUT_FILENO) != 0) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the standard output is a terminal; redirect it to a file or a pipe");
  }
  const Result<const NodeConfig*> host = co_await select_host(context, options.host_name);
  if (!host) {
    co_return forward_error(host);
  }
  StreamExport transfer(context, **host, options, timeout);
  co_return add_error_context(fmt::format("cannot export '{}'", options.name),
                              co_await transfer.export_snapshot(*name));
}

Task<Status> import_stream(AdminContext context, StreamOptions options, DiskPolicy policy,
                           Duration timeout) {
  if (Status status = validate_stored_disk_name(options.name); !status) {
    co_return status;
  }
  if (::isatty(STDIN_FILENO) != 0) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the standard input is a terminal; redirect it from a file or a pipe");
  }
  StreamReader reader(STDIN_FILENO);
  const Result<StreamHeader> header = co_await reader.read_header();
  if (!header) {
    co_return forward_error(header);
  }
  // An '@' in the stream's name would select another disk.
  const Result<SnapshotName> name = parse_snapshot_name(options.name + "@" + header->snapshot.name);
  if (!name || name->disk != options.name) {
    co_return make_error(ErrorCode::corruption, "the stream's snapshot name is invalid");
  }
  const Result<const NodeConfig*> host = co_await select_host(context, options.host_name);
  if (!host) {
    co_return forward_error(host);
  }
  StreamImport transfer(context.loop, **host, options.is_quiet, timeout, reader);
  Task<Status> task =
      header->base ? import_difference(context, transfer, *header, options.name, timeout)
                   : import_full_stream(context, transfer, *header, options.name, policy, timeout);
  co_return add_error_context(fmt::format("cannot import '{}@{}'", name->disk, name->snapshot),
                              co_await task);
}

}  // namespace fencevol
