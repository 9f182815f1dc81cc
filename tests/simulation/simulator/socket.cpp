#include "simulation/simulator/socket.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "runtime/net/deliverable_stream.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {

class Socket::Handle final : public DeliverableStream {
 public:
  explicit Handle(Socket& socket) : socket_(socket) {}
  ~Handle() override { socket_.destroy_stream(); }

  void set_handler(StreamHandler& handler) override { socket_.handler_ = &handler; }
  bool is_established() const override { return socket_.state_ == State::established; }
  MutableByteView append_output(size_t size) override { return socket_.append_output(size); }
  size_t get_queued_bytes() const override {
    return socket_.output_.size() - socket_.output_offset_;
  }
  void pause_input() override { socket_.is_input_paused_ = true; }

  void resume_input() override {
    if (std::exchange(socket_.is_input_paused_, false)) {
      socket_.has_new_input_ = true;
      socket_.wake_handler();
    }
  }

  void deliver_input() override { socket_.present_new_input(); }

  bool is_peer_closed() const override {
    FENCEVOL_CHECK(socket_.is_local_);
    return socket_.peer_->state_ == State::closed || socket_.close_error_.has_value();
  }

  size_t count_unread_input() const override {
    size_t size = socket_.input_.size();
    for (const Segment& segment : socket_.peer_->segments_) {
      size += segment.data.size();
    }
    return size;
  }

  bool has_unread_output() const override {
    return !socket_.is_local_ && (!socket_.segments_.empty() || socket_.peer_->link_.is_cut);
  }

  Result<ProcessIdentity> get_peer_process() const override {
    if (!socket_.is_local_ || socket_.peer_->loop_ == nullptr) {
      return make_error(ErrorCode::invalid_argument, "the stream has no local peer");
    }
    return socket_.peer_->loop_->get_process().get_identity();
  }

 private:
  Socket& socket_;
};

Socket::Socket(SimulatedNetwork& network, SimulatedMachine& machine, SimulatedMachine& peer_machine,
               bool is_local)
    : network_(network),
      machine_(machine),
      link_(network.get_link(machine, peer_machine)),
      output_queue_(network.get_adapter(machine).output),
      peer_input_queue_(network.get_adapter(peer_machine).input),
      is_local_(is_local),
      window_size_(get_random().draw_between(network.options_.min_buffer_size,
                                             network.options_.max_buffer_size)),
      delivery_(network.scheduler_, [this] { deliver_segments(); }) {}

std::unique_ptr<Stream> Socket::connect_to(Socket& server, SimulatedLoop& loop,
                                           SimulatedNetwork::ListenerKey key) {
  peer_ = &server;
  server.peer_ = this;
  server.listener_key_ = std::move(key);
  loop_ = &loop;
  state_ = State::closed;
  if (loop.get_process().is_alive()) {
    state_ = State::connecting;
    send_segment(SegmentKind::connect);
  }
  return create_stream();
}

bool Socket::is_finished() const {
  return (state_ == State::closed || state_ == State::unused) && !has_stream_ && segments_.empty();
}

void Socket::close_if_owned_by(const SimulatedProcess& process) {
  if (loop_ == nullptr || &loop_->get_process() != &process) {
    return;
  }
  if (!machine_.has_power()) {
    // Only what is already on the wire can still arrive.
    if (!delivery_.is_scheduled()) {
      segments_.clear();
    }
    drop_segment_suffix();
    state_ = State::closed;
  } else if (state_ != State::closed) {
    if (!is_local_ && get_random().draw_chance(0.5)) {
      drop_segment_suffix();
    }
    close_socket(SegmentKind::close);
  }
}

void Socket::inject_reset() {
  if (state_ != State::closed && state_ != State::unused) {
    drop_segment_suffix();
    send_segment(SegmentKind::close);
    if (peer_->state_ == State::unused) {
      peer_->close_socket(SegmentKind::close);
    }
  }
}

void Socket::retransmit_held_segments() {
  if (!segments_.empty() && !delivery_.is_scheduled() && !link_.is_cut) {
    delivery_.schedule_after(get_random().draw_duration(
        link_.conditions.min_latency,
        link_.conditions.min_latency + network_.options_.max_retransmission_delay));
  }
}

std::unique_ptr<Stream> Socket::create_stream() {
  has_stream_ = true;
  return std::make_unique<Handle>(*this);
}

void Socket::destroy_stream() {
  has_stream_ = false;
  handler_ = nullptr;
  if (state_ != State::closed) {
    loop_->check_thread("~Stream");
    if (get_random().draw_chance(0.5)) {
      flush_output();
    }
    close_socket(SegmentKind::close);
  }
}

void Socket::close_socket(SegmentKind notification) {
  state_ = State::closed;
  handler_event_.unlink();
  output_event_.unlink();
  send_segment(notification);
}

MutableByteView Socket::append_output(size_t size) {
  loop_->check_thread("Stream::append_output");
  output_.resize(output_.size() + size);
  unreported_size_ += size;
  loop_->enqueue_event(output_event_, SimulatedLoop::Phase::output);
  return MutableByteView(output_).last(size);
}

void Socket::flush_output() {
  size_t size = std::min(output_.size() - output_offset_, window_size_);
  if (state_ != State::established || size == 0) {
    return;
  }
  report_new_output();
  window_size_ -= size;
  loop_->get_process().get_traffic_counters().sent_bytes += is_local_ ? 0 : size;
  while (size > 0) {
    const size_t length = get_random().draw_chance(network_.options_.split_probability)
                              ? get_random().draw_between(1, size)
                              : size;
    size -= length;
    if (length == output_.size()) {
      send_segment(SegmentKind::data, std::exchange(output_, {}));
    } else {
      const uint8_t* start = output_.data() + output_offset_;
      send_segment(SegmentKind::data, Bytes(start, start + length));
      output_offset_ += length;
    }
  }
  if (output_offset_ * 2 >= output_.size()) {
    output_.erase(output_.begin(),
                  output_.begin() + static_cast<ptrdiff_t>(std::exchange(output_offset_, 0)));
  }
  if (output_.empty()) {
    has_drained_ = true;
    wake_handler();
  }
}

void Socket::report_new_output() {
  const size_t size = std::exchange(unreported_size_, 0);
  if (size == 0 || is_local_) {
    return;
  }
  for (auto& observer : network_.output_observers_) {
    const bool is_server = !listener_key_.first.empty();
    observer({.source = machine_,
              .destination = peer_->machine_,
              .channel = (is_server ? this : peer_)->listener_key_.second,
              .is_from_server = is_server,
              .data = ByteView(output_).last(size)});
  }
}

void Socket::send_segment(SegmentKind kind, Bytes data) {
  if (has_sent_close_) {
    return;
  }
  has_sent_close_ = kind == SegmentKind::close || kind == SegmentKind::refuse;
  Scheduler& scheduler = network_.scheduler_;
  scheduler.add_to_trace(compute_crc32c(data));
  Duration time = scheduler.get_time();
  if (is_local_) {
    time += get_random().draw_duration(1us, 20us);
  } else {
    const LinkConditions& conditions = link_.conditions;
    link_.sent_bytes += data.size();
    if (conditions.bytes_per_second != 0) {
      // Connections share the bandwidth, and a small segment does not wait for the others' backlog.
      link_.busy_until = std::max(link_.busy_until, time) +
                         Duration(data.size() * 1'000'000'000 / conditions.bytes_per_second);
      time = data.size() > 1500 ? link_.busy_until : time;
    }
    time = output_queue_.transmit_segment(data.size(), time);
    time = peer_input_queue_.transmit_segment(data.size(), time);
    time += get_random().draw_duration(conditions.min_latency,
                                       std::max(conditions.min_latency, conditions.max_latency));
  }
  if (segments_.empty()) {
    delivery_.schedule_at(time);
  }
  segments_.push_back({kind, time, std::move(data)});
}

void Socket::drop_segment_suffix() {
  const size_t kept_count = get_random().draw_between(0, segments_.size());
  while (segments_.size() > kept_count) {
    has_sent_close_ = false;
    segments_.pop_back();
  }
}

void Socket::deliver_segments() {
  if (link_.is_cut || !peer_->machine_.has_power()) {
    return;
  }
  while (!segments_.empty() && segments_.front().arrival_time <= network_.scheduler_.get_time()) {
    Segment segment = std::move(segments_.front());
    segments_.pop_front();
    peer_->receive_segment(std::move(segment));
  }
  if (!segments_.empty()) {
    delivery_.schedule_at(segments_.front().arrival_time);
  }
}

void Socket::receive_segment(Segment segment) {
  if (state_ == State::closed) {
    close_socket(SegmentKind::close);
    return;
  }
  switch (segment.kind) {
    case SegmentKind::connect:
      receive_connect();
      break;
    case SegmentKind::accept:
      state_ = State::established;
      loop_->enqueue_event(output_event_, SimulatedLoop::Phase::output);
      return;
    case SegmentKind::refuse:
      close_error_ = {ErrorCode::connection_refused,
                      fmt::format("{} refused the connection", peer_->listener_key_.first)};
      break;
    case SegmentKind::close:
      close_error_ = {ErrorCode::connection_closed, "the connection was closed"};
      if (state_ == State::unused) {
        state_ = State::closed;
      }
      break;
    case SegmentKind::data:
      unread_size_ += segment.data.size();
      has_new_input_ = true;
      if (input_.empty()) {
        input_ = std::move(segment.data);
      } else {
        input_.insert(input_.end(), segment.data.begin(), segment.data.end());
      }
      break;
  }
  wake_handler();
}

void Socket::receive_connect() {
  loop_ = network_.find_accepting_loop(listener_key_);
  if (loop_ == nullptr) {
    close_socket(SegmentKind::refuse);
    return;
  }
  state_ = State::accepting;
  if (is_local_) {
    // A Unix socket carries data before it is accepted; TLS needs the server's process first.
    send_segment(SegmentKind::accept);
  }
}

void Socket::accept_connection() {
  const std::shared_ptr<AcceptHandler> on_accept =
      network_.find_accept_handler(listener_key_, *loop_);
  if (!on_accept) {
    close_socket(is_local_ ? SegmentKind::close : SegmentKind::refuse);
    return;
  }
  state_ = State::established;
  if (!is_local_) {
    send_segment(SegmentKind::accept);
  }
  wake_handler();
  (*on_accept)(create_stream());
}

void Socket::run_handler() {
  if (state_ == State::accepting) {
    accept_connection();
    return;
  }
  FENCEVOL_CHECK(handler_ != nullptr, "a stream of loop {} has no handler", loop_->get_name());
  present_new_input();
  if (state_ != State::closed && std::exchange(has_drained_, false) && output_.empty()) {
    handler_->on_drain();
  }
  // A paused stream learns of the close only when it tries to send.
  if (state_ != State::closed && close_error_ &&
      (is_input_paused_ ? !output_.empty() : !has_new_input_ || input_.empty())) {
    close_socket(SegmentKind::close);
    handler_->on_close(*close_error_);
  }
}

void Socket::present_new_input() {
  if (state_ == State::closed || is_input_paused_ || !std::exchange(has_new_input_, false) ||
      input_.empty()) {
    return;
  }
  loop_->get_process().get_traffic_counters().received_bytes += is_local_ ? 0 : unread_size_;
  peer_->window_size_ += std::exchange(unread_size_, 0);
  if (peer_->state_ == State::established && !peer_->output_.empty()) {
    peer_->loop_->enqueue_event(peer_->output_event_, SimulatedLoop::Phase::output);
  }
  const size_t consumed_size = handler_->on_data(input_);
  FENCEVOL_CHECK(consumed_size <= input_.size(), "consumed_size={} input_size={}", consumed_size,
                 input_.size());
  // Freeing the buffer lets a sanitizer find views that outlive the call.
  if (consumed_size > 0) {
    input_ = Bytes(input_.begin() + static_cast<ptrdiff_t>(consumed_size), input_.end());
  }
}

void Socket::wake_handler() {
  if (state_ != State::closed) {
    loop_->enqueue_event(handler_event_);
  }
}

}  // namespace fencevol
