#include "cluster/multiplexing/demultiplexer.h"

#include <algorithm>

#include "base/counters.h"
#include "protocol/channels.h"

namespace fencevol {
namespace {

constexpr Duration idle_check_interval = 20s;
// Each exchange wakes the thread of every pair, so exchanges are 4 ms apart with 1,024 hosts.
constexpr Duration exchange_delay_per_connection = 4us;
// For a segment, for the output of a connection, and for the input of a pair's thread.
constexpr size_t max_buffered_bytes = 32 * mebibyte;
// Inside the monitor, the high bits of a stream's id are the id of its connection.
constexpr int connection_id_shift = 32;

}  // namespace

PairStreams::PairStreams(EventLoop& loop, PairIndex pair, Demultiplexer& demultiplexer,
                         AcceptHandler on_accept)
    : loop_(loop),
      on_accept_(std::move(on_accept)),
      output_timer_(loop.create_timer(
          [this, &demultiplexer] { demultiplexer.post_replies(std::exchange(output_, {})); })) {
  demultiplexer.add_pair(pair, *this);
}

void PairStreams::post_segments(Bytes segments) {
  posted_bytes_ += segments.size();
  loop_.post([this, segments = std::move(segments)] {
    ByteView rest = segments;
    while (const std::optional<Segment> segment = take_segment(rest)) {
      if (segment->header.kind == SegmentKind::open) {
        on_accept_(create_stream(segment->header.stream_id, segment->header.pair));
      } else {
        deliver_segment(*segment);
      }
    }
    posted_bytes_ -= segments.size();
  });
}

MutableByteView PairStreams::send_segment(const SegmentHeader& header) {
  output_timer_->start_unless_pending({});
  return append_segment(output_, header);
}

Demultiplexer::Demultiplexer(Runtime& runtime, const std::string& address)
    : loop_(runtime.create_loop("heartbeats")) {
  loop_.post([this, &runtime, address] {
    exchange_timer_ = loop_.create_timer([this] { exchange_batches(); });
    idle_timer_ = loop_.create_timer([this] { close_idle_connections(); });
    idle_timer_->start(idle_check_interval);
    auto listener = loop_.listen(
        {address, multiplexed_heartbeat_channel},
        [this](std::unique_ptr<Stream> stream) { accept_connection(std::move(stream)); });
    if (listener) {
      listener_ = std::move(*listener);
    } else {
      runtime.exit_with_error(listener.error());
    }
  });
}

void Demultiplexer::post_replies(Bytes segments) {
  loop_.post([this, segments = std::move(segments)]() mutable {
    reply_batches_.push_back(std::move(segments));
    schedule_exchange();
  });
}

void Demultiplexer::accept_connection(std::unique_ptr<Stream> stream) {
  const uint32_t id = ++last_connection_id_;
  HostConnection& connection = connections_.try_emplace(id, *this, id).first->second;
  connection.stream = std::move(stream);
  connection.stream->set_handler(connection);
}

size_t Demultiplexer::HostConnection::on_data(ByteView data) {
  has_had_input = true;
  ByteView rest = data;
  while (const std::optional<Segment> segment = take_segment(rest)) {
    owner.route_segment(*this, *segment);
  }
  if (rest.size() > max_buffered_bytes) {
    owner.close_connection(id);
  }
  return data.size() - rest.size();
}

void Demultiplexer::route_segment(HostConnection& connection, const Segment& segment) {
  const SegmentHeader& header = segment.header;
  const auto id = static_cast<uint32_t>(header.stream_id);
  const auto found = connection.stream_pairs.find(id);
  const bool is_open = found != connection.stream_pairs.end();
  // The monitor has closed the stream, or the segment is malformed.
  if (is_open == (header.kind == SegmentKind::open) || (is_open && found->second != header.pair)) {
    return;
  }
  const size_t index = to_integer(header.pair);
  const PairStreams* streams = index < pairs_.size() ? pairs_[index].load() : nullptr;
  const bool is_refused = streams == nullptr || streams->get_posted_bytes() > max_buffered_bytes;
  if (is_refused) {
    increment_counter<"membership.multiplexed_stream_refused">();
    append_segment(*connection.stream, {id, header.pair, SegmentKind::close});
  }
  if (!is_refused && header.kind != SegmentKind::close) {
    if (!is_open) {
      connection.stream_pairs.emplace(id, header.pair);
    }
    queue_for_pair(connection, segment);
  } else if (is_open) {
    connection.stream_pairs.erase(found);
    queue_for_pair(connection, {{id, header.pair, SegmentKind::close}});
  }
}

void Demultiplexer::queue_for_pair(const HostConnection& connection, Segment segment) {
  SegmentHeader& header = segment.header;
  header.stream_id =
      uint64_t{connection.id} << connection_id_shift | static_cast<uint32_t>(header.stream_id);
  std::ranges::copy(segment.data,
                    append_segment(pair_batches_[to_integer(header.pair)], header).begin());
  schedule_exchange();
}

void Demultiplexer::close_connection(uint32_t id) {
  const auto entry = connections_.extract(id);
  for (const auto& [stream_id, pair] : entry.mapped().stream_pairs) {
    queue_for_pair(entry.mapped(), {{stream_id, pair, SegmentKind::close}});
  }
}

// A pair closes the streams of a silent host itself, and does not take that for the host's exit.
void Demultiplexer::close_idle_connections() {
  idle_timer_->start(idle_check_interval);
  for (auto next = connections_.begin(); next != connections_.end();) {
    auto& [id, connection] = *next++;
    if (!std::exchange(connection.has_had_input, false) && connection.stream_pairs.empty()) {
      close_connection(id);
    }
  }
}

void Demultiplexer::schedule_exchange() {
  if (!exchange_timer_->is_pending()) {
    exchange_timer_->start(std::max(next_exchange_time_ - loop_.get_time(), Duration{}));
  }
}

void Demultiplexer::exchange_batches() {
  next_exchange_time_ = loop_.get_time() + exchange_delay_per_connection * std::ssize(connections_);
  for (const Bytes& batch : std::exchange(reply_batches_, {})) {
    ByteView rest = batch;
    while (const std::optional<Segment> segment = take_segment(rest)) {
      send_reply(*segment);
    }
  }
  for (size_t index = 0; index < pair_batches_.size(); ++index) {
    if (!pair_batches_[index].empty()) {
      pairs_[index].load()->post_segments(std::exchange(pair_batches_[index], {}));
    }
  }
}

void Demultiplexer::send_reply(const Segment& segment) {
  SegmentHeader header = segment.header;
  const auto found = connections_.find(header.stream_id >> connection_id_shift);
  if (found == connections_.end()) {
    return;
  }
  HostConnection& connection = found->second;
  header.stream_id = static_cast<uint32_t>(header.stream_id);
  if (header.kind == SegmentKind::close) {
    connection.stream_pairs.erase(header.stream_id);
  }
  std::ranges::copy(segment.data, append_segment(*connection.stream, header).begin());
  if (connection.stream->get_queued_bytes() > max_buffered_bytes) {
    close_connection(connection.id);
  }
}

}  // namespace fencevol
