// The host's end of the connections that multiplexed_stream.h describes. Of the heartbeat thread.
#pragma once

#include <map>

#include "cluster/multiplexing/multiplexed_stream.h"
#include "runtime/net/spare_streams.h"

namespace fencevol {

// The streams to one address. If the connection is replaced, they close with
// ErrorCode::connection_replaced.
class Multiplexer final : private MultiplexedStreams, private StreamHandler {
 public:
  Multiplexer(EventLoop& loop, const std::string& address, Duration heartbeat_interval);

  std::unique_ptr<Stream> open_stream(PairIndex pair);
  // One silent stream may be due to its pair, so these act only if the connection has had no input
  // for `silence`.
  void start_spare_attempts(Duration silence, size_t client_count);
  void reconnect_if_silent(Duration silence);
  bool has_input_within(Duration duration) const;

 private:
  MutableByteView send_segment(const SegmentHeader& header) override;
  const Stream* get_connection() const override { return connection_.get(); }
  size_t on_data(ByteView data) override;
  void on_close(const Error& error) override;
  void replace_connection(std::unique_ptr<Stream> connection, const Error& error);
  void close_unused_connection();

  EventLoop& loop_;
  const Endpoint endpoint_;
  std::unique_ptr<Stream> connection_;
  SpareStreams spare_streams_;
  TimePoint input_time_;  // Until `has_input_`, the start of the connection.
  bool has_input_ = false;
  uint32_t last_stream_id_ = 0;
  const std::unique_ptr<Timer> idle_timer_;
};

// Outlives every HeartbeatClient that uses it.
class MultiplexerTable {
 public:
  // `loop` is that of pair 0.
  MultiplexerTable(EventLoop& loop, Duration heartbeat_interval, uint64_t random)
      : loop_(loop), heartbeat_interval_(heartbeat_interval), tick_offset_(random % (1ULL << 40)) {}

  Multiplexer& get_multiplexer(const std::string& address);
  bool has_recent_input(const std::string& address) const;
  // The delay until the next tick, which all pairs share so that their heartbeats form one batch.
  Duration get_tick_delay(Duration tick_interval) const;

 private:
  EventLoop& loop_;
  const Duration heartbeat_interval_;
  const Duration tick_offset_;
  std::map<std::string, Multiplexer> multiplexers_;
};

}  // namespace fencevol
