// The I/O pattern of a write-ahead log with updates in place, with every advantage: no index, no
// checksums, no allocation, and one sorted write for all versions of a block in half of the log.
#include <algorithm>
#include <deque>

#include "base/check.h"
#include "bench/components/store/engine.h"
#include "runtime/loop/task.h"

namespace fencevol {
namespace {

constexpr uint64_t half_log_block_count = 256 * mebibyte / block_size;
constexpr size_t max_batch_block_count = 256;
constexpr size_t write_back_depth = 16;

class InPlaceEngine final : public Engine {
 public:
  InPlaceEngine(EventLoop& loop, std::unique_ptr<File> file, uint64_t offset, uint64_t size,
                DurableHandler on_durable)
      : offset_(offset),
        size_(size),
        on_durable_(std::move(on_durable)),
        buffer_((1 + max_batch_block_count) * block_size),
        timer_(loop.create_timer([this] { has_changed_.notify_all(); })),
        file_(std::move(file)) {
    std::ranges::fill(buffer_.get_bytes(), 1);
    tasks_.spawn(write_log());
  }

  void write_record(std::span<const uint32_t> slots, ByteView /*data*/) override {
    records_.emplace_back(slots.begin(), slots.end());
    timer_->start_unless_pending(0ns);
  }

 private:
  Task<> write_log() {
    for (uint64_t log_block = 0, record_count = 0;;) {
      while (records_.empty()) {
        co_await has_changed_.wait();
      }
      if (log_block % half_log_block_count + 1 + max_batch_block_count >= half_log_block_count) {
        while (is_writing_back_) {
          co_await has_changed_.wait();
        }
        log_block = log_block < half_log_block_count ? half_log_block_count : 0;
        tasks_.spawn(write_back(std::exchange(dirty_slots_, {})));
      }
      size_t block_count = 0;
      for (; !records_.empty() && block_count + records_.front().size() <= max_batch_block_count;
           records_.pop_front(), ++record_count) {
        block_count += records_.front().size();
        dirty_slots_.insert(dirty_slots_.end(), records_.front().begin(), records_.front().end());
      }
      co_await write_blocks(log_block, 1 + block_count, WriteMode::durable);
      log_block += 1 + block_count;
      on_durable_(record_count);
    }
  }

  Task<> write_back(std::vector<uint32_t> slots) {
    is_writing_back_ = true;
    std::ranges::sort(slots);
    slots.erase(std::ranges::unique(slots).begin(), slots.end());
    std::span<const uint32_t> remaining = slots;
    std::vector<Task<Status>> writers;
    writers.reserve(write_back_depth);
    for (size_t index = 0; index < write_back_depth; ++index) {
      writers.push_back(write_slots(remaining));
    }
    FENCEVOL_CHECK(co_await run_concurrently(std::move(writers)));
    FENCEVOL_CHECK(
        co_await await_callback<Status>([&](auto done) { file_->sync(std::move(done)); }));
    is_writing_back_ = false;
    has_changed_.notify_all();
  }

  Task<Status> write_slots(std::span<const uint32_t>& remaining) {
    while (!remaining.empty()) {
      const uint32_t first = remaining.front();
      size_t count = 1;
      while (count < std::min(remaining.size(), max_batch_block_count) &&
             remaining[count] == first + count) {
        ++count;
      }
      remaining = remaining.subspan(count);
      co_await write_blocks(2 * half_log_block_count + first, count, WriteMode::unsynced);
    }
    co_return Status{};
  }

  Task<> write_blocks(uint64_t block, size_t count, WriteMode mode) {
    FENCEVOL_CHECK((block + count) * block_size <= size_, "block={} size={}", block, size_);
    FENCEVOL_CHECK(co_await await_callback<Status>([&](auto done) {
      file_->write(offset_ + block * block_size, buffer_.get_bytes().first(count * block_size),
                   mode, std::move(done));
    }));
  }

  const uint64_t offset_;
  const uint64_t size_;
  DurableHandler on_durable_;
  AlignedBuffer buffer_;
  std::deque<std::vector<uint32_t>> records_;
  std::vector<uint32_t> dirty_slots_;
  bool is_writing_back_ = false;
  Condition has_changed_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<File> file_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<Engine> create_in_place_engine(EventLoop& loop, std::unique_ptr<File> file,
                                               uint64_t offset, uint64_t size,
                                               Engine::DurableHandler on_durable) {
  return std::make_unique<InPlaceEngine>(loop, std::move(file), offset, size,
                                         std::move(on_durable));
}

}  // namespace fencevol
