// Finds the sequential streams among the requests of one client, and decides what to prefetch.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/bytes.h"

namespace fencevol {

class StreamDetector {
 public:
  // Random requests form so long a run only by rare chance.
  static constexpr uint64_t min_run_length = 32 * kibibyte;
  static constexpr uint64_t max_distance = 2 * mebibyte;
  static constexpr uint64_t max_piece_size = 256 * kibibyte;

  // Calls `prefetch(offset, length)` for the next pieces of the request's stream, each within one
  // extent and below `disk_size`. A piece for which it returns false is offered again at the next
  // request. An immediate repetition of the call does nothing.
  template <class Prefetch>
  void record_request(uint64_t offset, uint64_t length, uint64_t disk_size, Prefetch prefetch) {
    if (streams_.front().end == offset + length) {
      return;
    }
    Stream& stream = select_stream(offset);
    stream.end = offset + length;
    stream.prefetch_end = std::max(stream.prefetch_end, stream.end);
    const uint64_t run_length = offset - stream.begin;
    if (run_length < min_run_length) {
      return;
    }
    const uint64_t distance = std::min(4 * run_length, max_distance);
    const uint64_t piece_size = std::min(std::bit_floor(distance / 2), max_piece_size);
    // The replies of other disks wait behind the pieces, so the lead grows gradually.
    const uint64_t limit =
        std::min(stream.end + distance, stream.prefetch_end + std::max(2 * length, piece_size));
    while (stream.prefetch_end < disk_size) {
      const uint64_t end = (stream.prefetch_end / piece_size + 1) * piece_size;
      if (end > limit ||
          !prefetch(stream.prefetch_end, std::min(end, disk_size) - stream.prefetch_end)) {
        return;
      }
      stream.prefetch_end = end;
    }
  }

  // Of the stream of the latest request.
  uint64_t get_run_length() const { return streams_.front().end - streams_.front().begin; }

 private:
  struct Stream {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t prefetch_end = 0;
  };

  // Returns the stream that ends at `offset`, or a new one in place of the least recently used.
  Stream& select_stream(uint64_t offset) {
    auto* stream = std::ranges::find(streams_, offset, &Stream::end);
    if (stream == streams_.end()) {
      stream = &(streams_.back() = {.begin = offset});
    }
    std::rotate(streams_.begin(), stream, stream + 1);
    return streams_.front();
  }

  std::array<Stream, 4> streams_{};  // Most recently used first.
};

}  // namespace fencevol
