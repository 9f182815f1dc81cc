// Block I/O on a store, with the store's policy for I/O errors.
#pragma once

#include <atomic>
#include <map>
#include <set>
#include <vector>

#include "runtime/loop/task.h"
#include "runtime/node_context.h"
#include "target/store/read_totals.h"
#include "target/store/store.h"
#include "target/store/zero_pattern.h"

namespace fencevol {

inline MutableByteView get_blocks(const AlignedBuffer& buffer, size_t first, size_t count) {
  return buffer.get_bytes().subspan(first * block_size, count * block_size);
}

// Returns a checksum of `damaged_bytes` for an error, which then differs between unequal reads.
std::string describe_read(ByteView damaged_bytes);

// The ranges of the store that correspond, one after another, to one buffer.
class TransferPlan {
 public:
  struct Range {
    Location location = no_location;
    uint32_t block_count = 0;
  };

  TransferPlan() = default;
  explicit TransferPlan(Range range) : ranges_{range}, block_count_(range.block_count) {}

  // Returns the block's index in the buffer. Extends the last range if at most `max_gap` unneeded
  // blocks lie in between.
  uint32_t add_block(Location location, uint32_t max_gap = 0);

  const std::vector<Range>& get_ranges() const { return ranges_; }
  uint32_t get_block_count() const { return block_count_; }

 private:
  std::vector<Range> ranges_;
  uint32_t block_count_ = 0;
};

struct TransferResult {
  bool is_unreadable(size_t index) const { return unreadable_indexes.contains(index); }

  AlignedBuffer buffer;
  std::set<size_t> unreadable_indexes;  // The blocks of `buffer` whose read failed. They are zeros.
  // The results of ZeroPattern::decode_block() that are not empty, by the index of the block.
  std::map<size_t, SectorMask> zero_sectors;
};

class StoreFile {
 public:
  static Result<std::unique_ptr<StoreFile>> open(const NodeContext& context,
                                                 ReadCounter read_counter = {});
  StoreFile(const NodeContext& context, std::unique_ptr<File> file, ReadCounter read_counter = {})
      : context_(context), file_(std::move(file)), read_counter_(std::move(read_counter)) {}

  // From now on, reads and writes of the segments of `layout` apply the ZeroPattern of `nonce`.
  void enable_zero_pattern(StoreNonce nonce, const StoreLayout& layout);
  // If set, only reads apply it, so that an earlier release can read what is written.
  void set_writes_zeros(bool value) { writes_zeros_ = value; }
  // If set, try_write_blocks(), which a recovery uses, succeeds without a write.
  void set_discards_writes(bool value) { discards_writes_ = value; }

  // Whether `blocks` equal their stored form.
  bool is_stored_unchanged(ByteView blocks) const {
    return !zero_pattern_ || !zero_pattern_->has_exchanged_sector(blocks);
  }

  const NodeContext& get_context() const { return context_; }
  File& get_file() const { return *file_; }
  const std::string& get_path() const { return context_.node.store_path; }
  uint64_t get_size() const { return file_->get_size(); }
  // Returns, for each segment, whether any part of it has never been written.
  std::vector<bool> find_unwritten_segments(const StoreLayout& layout) const;

  // Fills `buffer` by the nonempty `plan` and passes it to `done`.
  void read(const TransferPlan& plan, AlignedBuffer buffer, Callback<TransferResult> done);
  Task<TransferResult> try_read_blocks(Location location, uint32_t block_count);
  // For a caller to which an unreadable block is like any other damaged one.
  Task<AlignedBuffer> read_blocks(Location location, uint32_t block_count);
  // Recovery must not conclude from an unreadable block that something is absent or corrupt.
  // Thread-safe.
  uint64_t get_unreadable_block_count() const { return unreadable_block_count_; }
  tl::unexpected<Error> make_read_error() const;
  // For how long reads have been in flight while none has completed.
  Duration get_read_stall() const {
    return active_read_count_ == 0 ? Duration::zero()
                                   : context_.loop.get_time() - read_progress_time_;
  }
  ReadTotals get_read_totals() const { return read_totals_; }
  // As ShardStore::probe_read_speed(). It counts neither as a stall nor as an unreadable block.
  void probe_read_speed();

  // A failure of these ends the process, and they do not complete. `data` stays valid until they
  // do, or until this object is destroyed; it has its stored form until then.
  void write(Location location, MutableByteView data, WriteMode mode, Callback<> done);
  Task<> write_blocks(Location location, MutableByteView data, WriteMode mode = WriteMode::durable);
  Task<> write_ranges(const TransferPlan& plan, MutableByteView data, WriteMode mode);
  Task<> sync();
  TimePoint get_last_write_time() const { return last_write_time_; }

  // Unlike write(), these leave a failure to the caller.
  Task<Status> try_write_blocks(Location location, AlignedBuffer buffer);
  Task<Status> try_sync();

 private:
  struct PendingRead;

  bool has_zero_pattern(Location location) const {
    return zero_pattern_ && location >= first_segment_location_;
  }
  // Returns whether it has changed `data`.
  bool encode_blocks(Location location, MutableByteView data) const;
  void decode_blocks(MutableByteView blocks, TransferResult& result) const;
  void exit_after_failure(std::string_view operation, const Error& error) const;
  void read_range(Location location, MutableByteView output, std::shared_ptr<PendingRead> read);

  NodeContext context_;
  std::unique_ptr<File> file_;
  const ReadCounter read_counter_;
  std::optional<ZeroPattern> zero_pattern_;
  Location first_segment_location_ = 0;
  bool writes_zeros_ = false;
  bool discards_writes_ = false;
  std::atomic<uint64_t> unreadable_block_count_ = 0;
  std::string last_read_error_;
  TimePoint last_write_time_;
  uint64_t active_read_count_ = 0;
  TimePoint read_progress_time_;
  ReadTotals read_totals_;
  Location last_read_location_ = 0;
  bool is_probing_ = false;
};

}  // namespace fencevol
