// A host's heartbeat streams to one monitor share one connection in all pairs, so that
// the monitor's system calls grow with the hosts and not with hosts times pairs. The streams carry
// the same messages as separate connections would. journal/heartbeat-batches.md has the reasons.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <memory>
#include <optional>

#include "base/callback.h"
#include "base/identifiers.h"
#include "runtime/net/stream.h"

namespace fencevol {

enum class SegmentKind : uint8_t { open, data, close };

// On the connection, it precedes `size` bytes of the stream.
struct SegmentHeader {
  uint64_t stream_id = 0;  // The host chooses the low 32 bits; the others are zero on the wire.
  PairIndex pair{};
  SegmentKind kind{};
  uint32_t size = 0;
};

struct Segment {
  SegmentHeader header;
  ByteView data;
};

inline constexpr size_t segment_header_size = 17;

// Removes the first segment from `input`, unless it is incomplete.
std::optional<Segment> take_segment(ByteView& input);
// Both write the header, and return the space for its `size` bytes.
MutableByteView append_segment(Stream& output, const SegmentHeader& header);
MutableByteView append_segment(Bytes& output, const SegmentHeader& header);

// The streams of one thread. It outlives them, and a handler may destroy any of them.
class MultiplexedStreams {
 public:
  MultiplexedStreams() = default;
  MultiplexedStreams(const MultiplexedStreams&) = delete;
  MultiplexedStreams& operator=(const MultiplexedStreams&) = delete;
  virtual ~MultiplexedStreams() = default;

 protected:
  std::unique_ptr<Stream> create_stream(uint64_t stream_id, PairIndex pair);
  // Ignores a segment of a stream that has been closed.
  void deliver_segment(const Segment& segment);
  void close_streams(const Error& error);
  bool has_streams() const { return !streams_.empty(); }

  virtual MutableByteView send_segment(const SegmentHeader& header) = 0;
  // The shared connection, whose state the streams report. Null if it is on another thread.
  virtual const Stream* get_connection() const { return nullptr; }

 private:
  class MultiplexedStream;

  void close_stream(uint64_t stream_id, const Error& error);

  boost::unordered_flat_map<uint64_t, MultiplexedStream*> streams_;  // The open ones.
};

}  // namespace fencevol
