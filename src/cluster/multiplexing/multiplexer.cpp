#include "cluster/multiplexing/multiplexer.h"

#include "base/counters.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr Duration idle_timeout = 1s;

}  // namespace

Multiplexer::Multiplexer(EventLoop& loop, const std::string& address, Duration heartbeat_interval)
    : loop_(loop),
      endpoint_{address, multiplexed_heartbeat_channel},
      spare_streams_(loop, heartbeat_interval,
                     [this](std::unique_ptr<Stream> stream) {
                       replace_connection(std::move(stream), {ErrorCode::connection_replaced,
                                                              "the connection was silent"});
                     }),
      idle_timer_(loop.create_timer([this] { close_unused_connection(); })) {}

std::unique_ptr<Stream> Multiplexer::open_stream(PairIndex pair) {
  if (!connection_) {
    connection_ = loop_.connect(endpoint_);
    connection_->set_handler(*this);
    input_time_ = loop_.get_time();
    has_input_ = false;
  }
  increment_counter<"membership.multiplexed_stream_opened">();
  send_segment({++last_stream_id_, pair, SegmentKind::open});
  return create_stream(last_stream_id_, pair);
}

void Multiplexer::start_spare_attempts(Duration silence, size_t client_count) {
  if (loop_.get_time() - input_time_ >= silence) {
    spare_streams_.start_attempts(endpoint_, client_count);
  }
}

void Multiplexer::reconnect_if_silent(Duration silence) {
  if (loop_.get_time() - input_time_ >= silence) {
    replace_connection(nullptr, {ErrorCode::connection_replaced, "no answer to heartbeats"});
  }
}

bool Multiplexer::has_input_within(Duration duration) const {
  return connection_ && has_input_ && loop_.get_time() - input_time_ < duration;
}

MutableByteView Multiplexer::send_segment(const SegmentHeader& header) {
  if (header.kind == SegmentKind::close) {
    idle_timer_->start(idle_timeout);
  }
  return append_segment(*connection_, header);
}

void Multiplexer::close_unused_connection() {
  if (!has_streams()) {
    spare_streams_.stop_attempts();
    connection_.reset();
  }
}

size_t Multiplexer::on_data(ByteView data) {
  input_time_ = loop_.get_time();
  has_input_ = true;
  spare_streams_.stop_attempts();
  ByteView rest = data;
  while (const std::optional<Segment> segment = take_segment(rest)) {
    deliver_segment(*segment);
  }
  return data.size() - rest.size();
}

void Multiplexer::on_close(const Error& error) {
  replace_connection(nullptr, error);
}

void Multiplexer::replace_connection(std::unique_ptr<Stream> connection, const Error& error) {
  connection_ = std::move(connection);
  input_time_ = loop_.get_time();
  has_input_ = false;
  if (connection_) {
    connection_->set_handler(*this);
  }
  close_streams(error);
  idle_timer_->start(idle_timeout);
}

Multiplexer& MultiplexerTable::get_multiplexer(const std::string& address) {
  return multiplexers_.try_emplace(address, loop_, address, heartbeat_interval_).first->second;
}

bool MultiplexerTable::has_recent_input(const std::string& address) const {
  const auto found = multiplexers_.find(address);
  return found != multiplexers_.end() && found->second.has_input_within(heartbeat_interval_);
}

// Timeouts count ticks, so two ticks must not follow each other closely.
Duration MultiplexerTable::get_tick_delay(Duration tick_interval) const {
  const Duration min_delay = tick_interval / 2;
  const Duration phase = loop_.get_time().time_since_epoch() + tick_offset_ + min_delay;
  return min_delay + tick_interval - phase % tick_interval;
}

}  // namespace fencevol
