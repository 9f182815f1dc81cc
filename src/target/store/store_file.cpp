#include "target/store/store_file.h"

#include "base/checksum.h"
#include "base/counters.h"

namespace fencevol {

std::string describe_read(ByteView damaged_bytes) {
  return fmt::format("read with CRC32C {:08x}", compute_crc32c(damaged_bytes));
}

uint32_t TransferPlan::add_block(Location location, uint32_t max_gap) {
  const Location end = ranges_.empty() ? 0 : ranges_.back().location + ranges_.back().block_count;
  if (!ranges_.empty() && location >= end && location - end <= max_gap) {
    ranges_.back().block_count += location - end + 1;
    block_count_ += location - end + 1;
  } else {
    ranges_.push_back({location, 1});
    ++block_count_;
  }
  return block_count_ - 1;
}

struct StoreFile::PendingRead {
  TransferResult result;
  Callback<TransferResult> done;
  TimePoint start_time;
  size_t request_count = 0;
};

Result<std::unique_ptr<StoreFile>> StoreFile::open(const NodeContext& context,
                                                   ReadCounter read_counter) {
  auto file = context.loop.open_file(context.node.store_path);
  if (!file) {
    return forward_error(file);
  }
  return std::make_unique<StoreFile>(context, std::move(*file), std::move(read_counter));
}

void StoreFile::enable_zero_pattern(StoreNonce nonce, const StoreLayout& layout) {
  zero_pattern_.emplace(nonce);
  first_segment_location_ = layout.get_start(layout.get_first_segment());
}

bool StoreFile::encode_blocks(Location location, MutableByteView data) const {
  return has_zero_pattern(location) && !writes_zeros_ && zero_pattern_->exchange_sectors(data);
}

void StoreFile::decode_blocks(MutableByteView blocks, TransferResult& result) const {
  size_t index = (blocks.data() - result.buffer.get_bytes().data()) / block_size;
  for (; !blocks.empty(); blocks = blocks.subspan(block_size), ++index) {
    if (const SectorMask sectors = zero_pattern_->decode_block(blocks); sectors != 0) {
      result.zero_sectors[index] = sectors;
    }
  }
}

std::vector<bool> StoreFile::find_unwritten_segments(const StoreLayout& layout) const {
  const uint64_t segment_size = uint64_t{layout.segment_block_count} * block_size;
  std::vector<bool> is_unwritten(layout.segment_count);
  for (uint64_t segment = 0; segment < layout.segment_count; ++segment) {
    segment = file_->find_unwritten_offset(segment * segment_size) / segment_size;
    if (segment < layout.segment_count) {
      is_unwritten[segment] = true;
    }
  }
  return is_unwritten;
}

void StoreFile::read(const TransferPlan& plan, AlignedBuffer buffer,
                     Callback<TransferResult> done) {
  const auto read = std::make_shared<PendingRead>(TransferResult{std::move(buffer)},
                                                  std::move(done), context_.loop.get_time());
  size_t index = 0;
  for (const TransferPlan::Range& range : plan.get_ranges()) {
    read_range(range.location, get_blocks(read->result.buffer, index, range.block_count), read);
    index += range.block_count;
  }
}

void StoreFile::read_range(Location location, MutableByteView output,
                           std::shared_ptr<PendingRead> read) {
  ++read->request_count;
  if (active_read_count_++ == 0) {
    read_progress_time_ = context_.loop.get_time();
  }
  auto on_read = [this, location, output, read = std::move(read)](const Status& status) {
    --active_read_count_;
    read_progress_time_ = context_.loop.get_time();
    last_read_location_ = location;
    if (status && read_counter_) {
      read_counter_->fetch_add(1, std::memory_order_relaxed);
    }
    if (!status && output.size() > block_size) {
      // Bisection finds the unreadable blocks, and keeps the others.
      const size_t half_count = output.size() / block_size / 2;
      read_range(location, output.first(half_count * block_size), read);
      read_range(location + half_count, output.subspan(half_count * block_size), read);
    } else if (!status) {
      increment_counter<"store.unreadable_block">();
      ++unreadable_block_count_;
      last_read_error_ = fmt::format("block {}: {}", location, status.error().message);
      std::ranges::fill(output, 0);
      read->result.unreadable_indexes.insert(
          (output.data() - read->result.buffer.get_bytes().data()) / block_size);
    } else if (has_zero_pattern(location)) {
      decode_blocks(output, read->result);
    }
    if (--read->request_count == 0) {
      read_totals_.add_read(read_progress_time_ - read->start_time);
      read->done(std::move(read->result));
    }
  };
  file_->read(uint64_t{location} * block_size, output, std::move(on_read));
}

void StoreFile::probe_read_speed() {
  if (std::exchange(is_probing_, true)) {
    return;
  }
  AlignedBuffer buffer(block_size);
  const MutableByteView output = buffer.get_bytes();
  auto on_read = [this, buffer = std::move(buffer),
                  start_time = context_.loop.get_time()](const Status& /*status*/) {
    is_probing_ = false;
    read_totals_.add_read(context_.loop.get_time() - start_time);
  };
  file_->read(uint64_t{last_read_location_} * block_size, output, std::move(on_read));
}

Task<TransferResult> StoreFile::try_read_blocks(Location location, uint32_t block_count) {
  co_return co_await await_callback<TransferResult>([&](auto done) {
    read(TransferPlan({location, block_count}), AlignedBuffer(size_t{block_count} * block_size),
         std::move(done));
  });
}

Task<AlignedBuffer> StoreFile::read_blocks(Location location, uint32_t block_count) {
  co_return (co_await try_read_blocks(location, block_count)).buffer;
}

tl::unexpected<Error> StoreFile::make_read_error() const {
  return make_error(ErrorCode::io_error, "cannot read {} blocks of store {}; {}",
                    get_unreadable_block_count(), context_.node.store_path, last_read_error_);
}

void StoreFile::write(Location location, MutableByteView data, WriteMode mode, Callback<> done) {
  const bool is_encoded = encode_blocks(location, data);
  file_->write(
      uint64_t{location} * block_size, data, mode,
      [this, location, data, is_encoded, done = std::move(done)](const Status& status) mutable {
        if (is_encoded) {
          zero_pattern_->exchange_sectors(data);
        }
        if (status) {
          last_write_time_ = context_.loop.get_time();
          done();
          return;
        }
        exit_after_failure(fmt::format("write block {} of", location), status.error());
      });
}

Task<> StoreFile::write_blocks(Location location, MutableByteView data, WriteMode mode) {
  co_await await_callback([&](auto done) { write(location, data, mode, std::move(done)); });
}

Task<> StoreFile::write_ranges(const TransferPlan& plan, MutableByteView data, WriteMode mode) {
  co_await await_callback([&](auto done) {
    const auto remaining_count = std::make_shared<size_t>(plan.get_ranges().size());
    for (const TransferPlan::Range& range : plan.get_ranges()) {
      const size_t size = size_t{range.block_count} * block_size;
      write(range.location, data.first(size), mode, [remaining_count, done] {
        if (--*remaining_count == 0) {
          done();
        }
      });
      data = data.subspan(size);
    }
  });
}

Task<> StoreFile::sync() {
  co_await await_callback([this](auto done) {
    file_->sync([this, done](const Status& status) {
      if (status) {
        done();
      } else {
        exit_after_failure("sync", status.error());
      }
    });
  });
}

void StoreFile::exit_after_failure(std::string_view operation, const Error& error) const {
  increment_counter<"store.write_failed">();
  context_.runtime.exit_with_error(
      {ErrorCode::io_error,
       fmt::format("cannot {} store {}: {}", operation, get_path(), error.message)});
}

Task<Status> StoreFile::try_write_blocks(Location location, AlignedBuffer buffer) {
  if (discards_writes_) {
    co_return {};
  }
  const MutableByteView data = buffer.get_bytes();
  encode_blocks(location, data);
  co_return co_await await_callback<Status>([&](auto done) {
    file_->write(uint64_t{location} * block_size, data, WriteMode::durable,
                 [buffer = std::move(buffer), done = std::move(done)](Status status) {
                   done(std::move(status));
                 });
  });
}

Task<Status> StoreFile::try_sync() {
  co_return co_await await_callback<Status>([&](auto done) { file_->sync(std::move(done)); });
}

}  // namespace fencevol
