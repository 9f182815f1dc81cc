#include "cluster/multiplexing/multiplexed_stream.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"

namespace fencevol {

std::optional<Segment> take_segment(ByteView& input) {
  Decoder decoder(input);
  SegmentHeader header;
  if (!decoder.read(header) || decoder.get_remaining().size() < header.size) {
    return std::nullopt;
  }
  input = decoder.get_remaining().subspan(header.size);
  return Segment{header, decoder.get_remaining().first(header.size)};
}

MutableByteView append_segment(Stream& output, const SegmentHeader& header) {
  return {encode_into(output.append_output(segment_header_size + header.size).data(), header),
          header.size};
}

MutableByteView append_segment(Bytes& output, const SegmentHeader& header) {
  const size_t offset = output.size();
  output.resize(offset + segment_header_size + header.size);
  return {encode_into(output.data() + offset, header), header.size};
}

class MultiplexedStreams::MultiplexedStream final : public Stream {
 public:
  MultiplexedStream(MultiplexedStreams& owner, uint64_t id, PairIndex pair)
      : owner_(owner), id_(id), pair_(pair) {}
  MultiplexedStream(const MultiplexedStream&) = delete;
  MultiplexedStream& operator=(const MultiplexedStream&) = delete;

  ~MultiplexedStream() override {
    if (owner_.streams_.erase(id_) != 0) {
      owner_.send_segment({id_, pair_, SegmentKind::close});
    }
  }

  void set_handler(StreamHandler& new_handler) override { handler = &new_handler; }

  bool is_established() const override {
    return owner_.get_connection() == nullptr || owner_.get_connection()->is_established();
  }

  bool is_connecting() const override {
    return owner_.get_connection() != nullptr && owner_.get_connection()->is_connecting();
  }

  bool has_unread_output() const override {
    return owner_.get_connection() != nullptr && owner_.get_connection()->has_unread_output();
  }

  size_t get_queued_bytes() const override {
    return owner_.get_connection() != nullptr ? owner_.get_connection()->get_queued_bytes() : 0;
  }

  MutableByteView append_output(size_t size) override {
    FENCEVOL_CHECK(!is_closed, "stream {} gets output after its on_close", id_);
    return owner_.send_segment({id_, pair_, SegmentKind::data, static_cast<uint32_t>(size)});
  }

  void pause_input() override { FENCEVOL_CHECK(false, "a multiplexed stream cannot pause"); }
  void resume_input() override {}
  bool is_peer_closed() const override { return is_closed; }

  Result<ProcessIdentity> get_peer_process() const override {
    return make_error(ErrorCode::invalid_argument, "the stream has no local peer");
  }

  StreamHandler* handler = nullptr;
  Bytes unconsumed_input;
  bool is_closed = false;

 private:
  MultiplexedStreams& owner_;
  const uint64_t id_;
  const PairIndex pair_;
};

std::unique_ptr<Stream> MultiplexedStreams::create_stream(uint64_t stream_id, PairIndex pair) {
  auto stream = std::make_unique<MultiplexedStream>(*this, stream_id, pair);
  streams_[stream_id] = stream.get();
  return stream;
}

void MultiplexedStreams::deliver_segment(const Segment& segment) {
  const uint64_t id = segment.header.stream_id;
  if (segment.header.kind == SegmentKind::close) {
    return close_stream(id, {ErrorCode::connection_closed, "the peer closed the stream"});
  }
  auto found = streams_.find(id);
  if (found == streams_.end()) {
    return;
  }
  Bytes joined = std::exchange(found->second->unconsumed_input, {});
  if (!joined.empty()) {
    joined.insert(joined.end(), segment.data.begin(), segment.data.end());
  }
  const ByteView input = joined.empty() ? segment.data : joined;
  const ByteView rest = input.subspan(found->second->handler->on_data(input));
  if (found = rest.empty() ? streams_.end() : streams_.find(id); found != streams_.end()) {
    found->second->unconsumed_input.assign(rest.begin(), rest.end());
  }
}

void MultiplexedStreams::close_stream(uint64_t stream_id, const Error& error) {
  if (const auto found = streams_.find(stream_id); found != streams_.end()) {
    MultiplexedStream& stream = *found->second;
    streams_.erase(found);
    stream.is_closed = true;
    stream.handler->on_close(error);
  }
}

// A handler may create streams, which stay open.
void MultiplexedStreams::close_streams(const Error& error) {
  std::vector<uint64_t> ids;
  ids.reserve(streams_.size());
  for (const auto& [id, stream] : streams_) {
    ids.push_back(id);
  }
  std::ranges::sort(ids);  // The simulator needs a deterministic order.
  for (const uint64_t id : ids) {
    close_stream(id, error);
  }
}

}  // namespace fencevol
