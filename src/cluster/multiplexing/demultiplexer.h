// The monitor's end of the connections that multiplexed_stream.h describes. One thread has the
// connections, and exchanges batches of segments with the thread of each pair.
#pragma once

#include <array>
#include <atomic>
#include <map>

#include "base/pair_config.h"
#include "cluster/multiplexing/multiplexed_stream.h"
#include "runtime/loop/event_loop.h"

namespace fencevol {

class Demultiplexer;

// The streams of one pair, on that pair's thread. Destroyed only after the loops have stopped.
class PairStreams final : private MultiplexedStreams {
 public:
  PairStreams(EventLoop& loop, PairIndex pair, Demultiplexer& demultiplexer,
              AcceptHandler on_accept);

  // Thread-safe.
  void post_segments(Bytes segments);
  size_t get_posted_bytes() const { return posted_bytes_; }

 private:
  MutableByteView send_segment(const SegmentHeader& header) override;

  EventLoop& loop_;
  AcceptHandler on_accept_;
  std::atomic<size_t> posted_bytes_ = 0;
  Bytes output_;
  const std::unique_ptr<Timer> output_timer_;
};

// Thread-safe. Destroyed only after the loops have stopped.
class Demultiplexer {
 public:
  // Starts the thread. The process ends if it cannot listen on `address`.
  Demultiplexer(Runtime& runtime, const std::string& address);

  // Until this call, the streams of `pair` are refused.
  void add_pair(PairIndex pair, PairStreams& streams) { pairs_.at(to_integer(pair)) = &streams; }
  void post_replies(Bytes segments);

 private:
  struct HostConnection final : StreamHandler {
    HostConnection(Demultiplexer& owner, uint32_t id) : owner(owner), id(id) {}

    size_t on_data(ByteView data) override;
    void on_close(const Error& /*error*/) override { owner.close_connection(id); }

    Demultiplexer& owner;
    const uint32_t id;
    std::unique_ptr<Stream> stream;
    boost::unordered_flat_map<uint32_t, PairIndex> stream_pairs;  // Of the open streams.
    bool has_had_input = true;                                    // Since the last idle check.
  };

  void accept_connection(std::unique_ptr<Stream> stream);
  void route_segment(HostConnection& connection, const Segment& segment);
  void queue_for_pair(const HostConnection& connection, Segment segment);
  void close_connection(uint32_t id);
  void close_idle_connections();
  void schedule_exchange();
  void exchange_batches();
  void send_reply(const Segment& segment);

  EventLoop& loop_;
  std::array<std::atomic<PairStreams*>, max_pair_count> pairs_{};

  // Of `loop_`.
  std::map<uint32_t, HostConnection> connections_;
  uint32_t last_connection_id_ = 0;
  std::array<Bytes, max_pair_count> pair_batches_;
  std::vector<Bytes> reply_batches_;
  TimePoint next_exchange_time_;
  std::unique_ptr<Timer> exchange_timer_;
  std::unique_ptr<Timer> idle_timer_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace fencevol
