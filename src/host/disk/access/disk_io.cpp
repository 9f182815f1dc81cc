#include "host/disk/access/disk_io.h"

#include "host/disk/access/extent_parts.h"
#include "host/disk/repair/lost_data.h"

namespace fencevol {
namespace {

constexpr size_t zero_concurrency = 64;
constexpr std::array<uint8_t, block_size> zero_block{};

}  // namespace

Task<Status> DiskIo::read(uint64_t disk_id, uint64_t offset, MutableByteView output) {
  return for_each_part(offset, offset + output.size(), transfer_concurrency,
                       [=, this](uint64_t part_offset, uint32_t length) {
                         return read_part(disk_id, part_offset,
                                          output.subspan(part_offset - offset, length));
                       });
}

Task<Status> DiskIo::read_part(uint64_t disk_id, uint64_t offset, MutableByteView output) {
  const Result<PinnedExtent> extent = co_await map_.pin_extent(disk_id, offset / extent_size);
  if (!extent) {
    co_return forward_error(extent);
  }
  if (extent->has_lost_blocks) {
    const BlockMask blocks = BlockMask::make_covering(offset % extent_size, output.size());
    if (Status status = co_await check_not_lost(*extent, disk_id, offset, blocks); !status) {
      co_return status;
    }
  }
  if (!extent->address) {
    std::fill(output.begin(), output.end(), 0);
    co_return {};
  }
  co_return co_await await_callback<Status>([&](auto done) {
    volume_.read(*extent->address, offset % extent_size, output, std::move(done));
  });
}

Task<Status> DiskIo::verify_stored_range(uint64_t disk_id, uint64_t offset, uint64_t length) {
  return for_each_part(offset, offset + length, transfer_concurrency,
                       [=, this](uint64_t part_offset, uint32_t part_length) {
                         return verify_stored_part(disk_id, part_offset, part_length);
                       });
}

Task<Status> DiskIo::verify_stored_part(uint64_t disk_id, uint64_t offset, uint32_t length) {
  const Result<PinnedExtent> extent = co_await map_.pin_extent(disk_id, offset / extent_size);
  if (!extent || !extent->address) {
    co_return extent ? Status{} : forward_error(extent);
  }
  const BlockMask blocks = BlockMask::make_covering(offset % extent_size, length);
  co_return co_await await_callback<Status>(
      [&](auto done) { volume_.verify_stored_blocks(*extent->address, blocks, std::move(done)); });
}

Task<Status> DiskIo::write(DiskWriteState& disk, uint64_t offset, ByteView data,
                           const Cancellation& cancellation) {
  return for_each_part(offset, offset + data.size(), transfer_concurrency,
                       [=, this, &disk, &cancellation](uint64_t part_offset, uint32_t length) {
                         return write_part(disk, part_offset,
                                           data.subspan(part_offset - offset, length),
                                           cancellation);
                       });
}

Task<Status> DiskIo::write_part(DiskWriteState& disk, uint64_t offset, ByteView data,
                                const Cancellation& cancellation) {
  while (true) {
    Result<PinnedExtent> extent =
        co_await map_.pin_mapped_extent(disk, offset / extent_size, cancellation);
    if (!extent) {
      co_return forward_error(extent);
    }
    Task<Status> task =
        write_bytes(disk, *extent->address, offset % extent_size, data, cancellation);
    if (!extent->has_lost_blocks) {
      co_return co_await task;
    }
    const Status status =
        co_await overwrite_lost_range(disk, *extent, offset, data.size(), std::move(task));
    if (!is_overwrite_undone(status)) {
      co_return status;
    }
  }
}

Task<Status> DiskIo::write_bytes(DiskWriteState& disk, ExtentAddress extent, uint32_t offset,
                                 ByteView data, const Cancellation& cancellation) {
  co_return co_await await_callback<Status>([&](auto done) {
    volume_.write(*disk.group, extent, offset, data, std::move(done), &cancellation);
  });
}

Task<Status> DiskIo::check_not_lost(const PinnedExtent& extent, uint64_t disk_id, uint64_t offset,
                                    BlockMask blocks) {
  const auto lost = co_await read_lost_blocks(store_, extent.pin, disk_id, offset / extent_size);
  if (lost && lost->intersects(blocks)) {
    co_return make_lost_data_error(disk_id, offset);
  }
  co_return lost ? Status{} : forward_error(lost);
}

// The data commits first, so that a crash cannot leave zeros in place of the lost blocks.
Task<Status> DiskIo::overwrite_lost_range(DiskWriteState& disk, PinnedExtent& extent,
                                          uint64_t offset, uint32_t length,
                                          Task<Status> modification) {
  const ByteRange range{static_cast<uint32_t>(offset % extent_size), length};
  const BlockMask partial = range.get_partial_blocks();
  // A hole of a damaged map block may be mapped in the copy that record_overwrite() reads.
  Status status = MetadataStore::check_is_intact(extent.pin);
  if (status && !disk.is_truncating) {
    status = co_await check_not_lost(extent, disk.disk_id, offset, partial);
  }
  if (status) {
    status = co_await modification;
  }
  extent.pin.unpin();
  if (!status) {
    co_return status;
  }
  co_await await_callback([&](auto done) { volume_.flush(*disk.group, std::move(done)); });
  const BlockMask overwritten = range.get_blocks() - partial;
  const Result<JournalPosition> position = co_await record_overwrite(
      store_, disk.disk_id, offset / extent_size, overwritten, disk.has_parent);
  co_return position.map([](JournalPosition) {});
}

Task<Status> DiskIo::write(DiskWriteState& disk, const DiskInfo& info, uint64_t offset,
                           ByteView data, const Cancellation& cancellation) {
  return covers_partial_last_block(info, offset, data.size())
             ? write_to_end(disk, info, data)
             : write(disk, offset, data, cancellation);
}

Task<Status> DiskIo::zero(DiskWriteState& disk, const DiskInfo& info, uint64_t offset,
                          uint64_t length, bool deallocate, const Cancellation& cancellation) {
  return covers_partial_last_block(info, offset, length)
             ? zero_to_end(disk, info, length, deallocate, cancellation)
             : zero(disk, offset, length, deallocate, cancellation);
}

Task<Status> DiskIo::write_to_end(DiskWriteState& disk, const DiskInfo& info, ByteView data) {
  const ByteView tail = data.last(info.size % block_size);
  const Status status =
      co_await write(disk, info.size - data.size(), data.first(data.size() - tail.size()));
  if (!status) {
    co_return status;
  }
  Bytes block(block_size);
  std::ranges::copy(tail, block.begin());
  const uint64_t offset = info.size - tail.size();
  co_return co_await modify_last_block(info, write(disk, offset, tail), write(disk, offset, block));
}

Task<Status> DiskIo::zero_to_end(DiskWriteState& disk, const DiskInfo& info, uint64_t length,
                                 bool deallocate, const Cancellation& cancellation) {
  const uint64_t tail_length = info.size % block_size;
  const Status status =
      co_await zero(disk, info.size - length, length - tail_length, deallocate, cancellation);
  if (!status) {
    co_return status;
  }
  const uint64_t offset = info.size - tail_length;
  co_return co_await modify_last_block(info,
                                       zero(disk, offset, tail_length, deallocate, cancellation),
                                       zero(disk, offset, block_size, deallocate, cancellation));
}

// The rest of the block is another client's data if the disk has grown since `info` was read. The
// maintenance lock excludes a growth; its holder may wait for this request, so this does not wait.
Task<Status> DiskIo::modify_last_block(const DiskInfo& info, Task<Status> partial,
                                       Task<Status> whole) {
  const Status status = co_await partial;
  if (status || (status.error().code != ErrorCode::corruption && !is_unavailable(status))) {
    co_return status;
  }
  AdvisoryLockGuard lock;
  const AdvisoryResource resource{AdvisoryNamespace::disk_maintenance, info.id};
  if (!co_await lock.acquire(volume_, resource, LockMode::shared, false)) {
    co_return status;
  }
  const Result<CatalogEntry> entry = co_await catalog_.find_entry(info.name);
  if (!entry || entry->id != info.id || entry->size != info.size) {
    co_return status;
  }
  co_return co_await whole;
}

Task<Status> DiskIo::zero(DiskWriteState& disk, uint64_t offset, uint64_t length, bool deallocate,
                          const Cancellation& cancellation) {
  Task<Status> task = zero_range(disk, offset, length, deallocate, cancellation);
  return length > extent_size ? disk.large_zero_limiter.run_task(std::move(task)) : std::move(task);
}

Task<Status> DiskIo::zero_range(DiskWriteState& disk, uint64_t offset, uint64_t length,
                                bool deallocate, const Cancellation& cancellation) {
  const uint64_t end = offset + length;
  const uint64_t first_extent = divide_round_up(offset, extent_size);
  const uint64_t end_extent = end / extent_size;
  if (!deallocate || first_extent >= end_extent) {
    return zero_parts(disk, offset, end, !deallocate, cancellation);
  }
  std::vector<Task<Status>> tasks;
  const auto zero_mapped_extents = [this, &disk, &cancellation](uint64_t first, uint64_t next) {
    return zero_parts(disk, first * extent_size, next * extent_size, false, cancellation);
  };
  tasks.push_back(
      map_.trim_extents(disk, first_extent, end_extent, cancellation, {zero_mapped_extents}));
  tasks.push_back(zero_parts(disk, offset, first_extent * extent_size, false, cancellation));
  tasks.push_back(zero_parts(disk, end_extent * extent_size, end, false, cancellation));
  return run_concurrently(std::move(tasks));
}

Task<Status> DiskIo::zero_parts(DiskWriteState& disk, uint64_t begin, uint64_t end, bool allocate,
                                const Cancellation& cancellation) {
  return for_each_part(
      begin, end, zero_concurrency,
      [=, this, &disk, &cancellation](uint64_t offset, uint32_t length) {
        return run_unless_cancelled(
            zero_part(disk, offset, length, allocate, disk.get_wait_cancellation(cancellation)),
            cancellation);
      });
}

Task<Status> DiskIo::zero_part(DiskWriteState& disk, uint64_t offset, uint32_t length,
                               bool allocate, const Cancellation& cancellation) {
  if (allocate) {
    disk.discarded_ranges.remove_range(offset, offset + length);
  }
  Task<Result<PinnedExtent>> pin_task =
      allocate ? map_.pin_mapped_extent(disk, offset / extent_size, cancellation)
               : map_.pin_extent(disk.disk_id, offset / extent_size, cancellation);
  Result<PinnedExtent> extent = co_await pin_task;
  if (!extent) {
    co_return forward_error(extent);
  }
  const uint32_t begin = offset % extent_size;
  Task<Status> task =
      zero_bytes(disk, extent->address, begin, begin + length, allocate, cancellation);
  if (extent->has_lost_blocks) {
    task = overwrite_lost_range(disk, *extent, offset, length, std::move(task));
  }
  const Status status = co_await task;
  extent->pin.unpin();
  if (status && extent->address && !allocate && !disk.is_truncating && !disk.has_parent) {
    const uint64_t generation =
        volume_.get_lock_generation(*extent->address, BlockMask::make_covering(begin, length));
    disk.discarded_ranges.add_range(offset, offset + length, generation);
    if (disk.discarded_ranges.contains_extent(offset / extent_size, generation)) {
      co_await map_.free_discarded_extent(disk, offset / extent_size);
    }
  }
  co_return is_overwrite_undone(status) ? Status{} : status;  // That also leaves zeros.
}

Task<Status> DiskIo::zero_bytes(DiskWriteState& disk, std::optional<ExtentAddress> extent,
                                uint32_t begin, uint32_t end, bool allocate,
                                const Cancellation& cancellation) {
  if (!extent) {
    co_return {};
  }
  const uint32_t head_end =
      std::min<uint32_t>(end, divide_round_up(begin, block_size) * block_size);
  const uint32_t tail_begin = std::max(head_end, end / block_size * block_size);
  // The whole blocks come first: on a full store they release the space that the rest needs.
  Status status;
  if (head_end < tail_begin && allocate) {
    const ByteRange range{head_end, tail_begin - head_end};
    status = co_await reserve_blocks(*extent, range);
  } else if (head_end < tail_begin) {
    status = co_await store_.zero_blocks(
        *extent, BlockMask::make_covering(head_end, tail_begin - head_end), cancellation);
  }
  if (status) {
    status = co_await write_zeros(disk, *extent, begin, head_end, allocate);
  }
  if (status) {
    status = co_await write_zeros(disk, *extent, tail_begin, end, allocate);
  }
  co_return status;
}

Task<Status> DiskIo::reserve_blocks(ExtentAddress extent, ByteRange range) {
  const Result<Bytes> result = co_await await_callback<Result<Bytes>>(
      [&](auto done) { volume_.execute_direct(extent, range, DirectReserve{}, std::move(done)); });
  co_return result.map([](const Bytes&) {});
}

Task<Status> DiskIo::write_zeros(DiskWriteState& disk, ExtentAddress extent, uint32_t begin,
                                 uint32_t end, bool allocate) {
  if (begin == end) {
    co_return {};
  }
  const ByteView zeros = ByteView(zero_block).first(end - begin);
  while (true) {
    const Status status = co_await write_bytes(disk, extent, begin, zeros);
    if (status || status.error().code != ErrorCode::no_space || allocate) {
      co_return status;
    }
    // I18: a full store refuses a block that holds no data, which needs no write.
    Bytes current(zeros.size());
    const Status read_status = co_await await_callback<Status>(
        [&](auto done) { volume_.read(extent, begin, current, std::move(done)); });
    if (!read_status || std::ranges::equal(current, zeros)) {
      co_return read_status;
    }
    // Another write has filled the block since. A trim can empty it again before the overwrite.
  }
}

Task<Result<uint64_t>> DiskIo::execute_atomic(DiskWriteState& disk, uint64_t offset,
                                              AtomicOperation operation) {
  const Result<PinnedExtent> extent = co_await map_.pin_mapped_extent(disk, offset / extent_size);
  if (!extent) {
    co_return forward_error(extent);
  }
  if (extent->has_lost_blocks) {
    const BlockMask blocks = BlockMask::make_covering(offset % extent_size, 1);
    if (Status status = co_await check_not_lost(*extent, disk.disk_id, offset, blocks); !status) {
      co_return forward_error(status);
    }
  }
  co_await map_.commit_mappings(disk.disk_id, {offset, 1});
  co_return co_await await_callback<Result<uint64_t>>([&](auto done) {
    volume_.execute_atomic(*extent->address, offset % extent_size, std::move(operation),
                           std::move(done));
  });
}

// The data and the mapping commit in parallel. If only the data commits, it lies in a reservation
// of a fenced host, which is zeroed before it is used again.
void DiskIo::flush(DiskWriteState& disk, Callback<> done) {
  Journal& journal = store_.get_journal();
  if (journal.is_committed(disk.mapping_position)) {
    volume_.flush(*disk.group, std::move(done));
    return;
  }
  const Countdown countdown(2, std::move(done));
  journal.commit(disk.mapping_position, countdown);
  volume_.flush(*disk.group, countdown);
}

}  // namespace fencevol
