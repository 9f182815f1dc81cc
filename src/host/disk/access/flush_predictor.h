// Recognizes a client that follows each write with a flush, as a database's log does. Its
// write-back can then overlap the write's reply and the flush's request
// (journal/early-write-back.md).
#pragma once

#include <algorithm>
#include <cstdint>

namespace fencevol {

class FlushPredictor {
 public:
  // This many flushes in a row must each have covered exactly one write.
  static constexpr uint32_t required_flush_count = 4;

  // Returns whether a flush is expected next. A wrong prediction is made at most once in a row.
  bool record_write() { return ++write_count_ == 1 && flush_count_ == required_flush_count; }

  // A flush without a write since the previous one changes nothing.
  void record_flush() {
    flush_count_ = write_count_ > 1
                       ? 0
                       : std::min<uint64_t>(flush_count_ + write_count_, required_flush_count);
    write_count_ = 0;
  }

 private:
  uint64_t write_count_ = 0;  // Since the last flush.
  uint32_t flush_count_ = 0;
};

}  // namespace fencevol
