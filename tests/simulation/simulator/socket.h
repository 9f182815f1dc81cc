// One end of a simulated connection: the operating system's part and the Stream's part. It outlives
// its Stream for as long as it has segments to deliver.
#pragma once

#include <list>
#include <optional>

#include "simulation/simulator/network.h"

namespace fencevol {

class Socket {
 public:
  Socket(SimulatedNetwork& network, SimulatedMachine& machine, SimulatedMachine& peer_machine,
         bool is_local);

  std::unique_ptr<Stream> connect_to(Socket& server, SimulatedLoop& loop,
                                     SimulatedNetwork::ListenerKey key);
  SimulatedMachine& get_machine() const { return machine_; }
  bool is_finished() const;
  bool has_stream() const { return has_stream_; }

  void close_if_owned_by(const SimulatedProcess& process);
  // Drops a suffix of the segments in flight and follows them with a reset.
  void inject_reset();
  void retransmit_held_segments();

 private:
  class Handle;

  enum class State : uint8_t { unused, connecting, accepting, established, closed };
  enum class SegmentKind : uint8_t { connect, accept, refuse, data, close };

  struct Segment {
    SegmentKind kind;
    Duration arrival_time;
    Bytes data;
  };

  Random& get_random() const { return network_.scheduler_.get_random(); }
  std::unique_ptr<Stream> create_stream();
  void destroy_stream();
  void close_socket(SegmentKind notification);

  MutableByteView append_output(size_t size);
  void flush_output();
  void report_new_output();
  void send_segment(SegmentKind kind, Bytes data = {});
  void drop_segment_suffix();
  void deliver_segments();

  void receive_segment(Segment segment);
  void receive_connect();
  void accept_connection();
  void run_handler();
  void present_new_input();
  void wake_handler();

  SimulatedNetwork& network_;
  SimulatedMachine& machine_;
  Link& link_;
  AdapterQueue& output_queue_;
  AdapterQueue& peer_input_queue_;
  const bool is_local_;
  Socket* peer_ = nullptr;
  SimulatedLoop* loop_ = nullptr;
  SimulatedNetwork::ListenerKey listener_key_;
  State state_ = State::unused;
  bool has_stream_ = false;
  StreamHandler* handler_ = nullptr;

  Bytes output_;
  size_t output_offset_ = 0;  // The bytes before it were sent.
  size_t unreported_size_ = 0;
  size_t window_size_;  // What may be sent before the peer's process reads more.
  std::list<Segment> segments_;
  bool has_sent_close_ = false;
  bool has_drained_ = false;

  Bytes input_;
  size_t unread_size_ = 0;  // The bytes of input_ that still occupy the peer's window.
  bool is_input_paused_ = false;
  bool has_new_input_ = false;
  std::optional<Error> close_error_;

  ScheduledEvent delivery_;
  LoopEvent handler_event_{[this] { run_handler(); }};
  LoopEvent output_event_{[this] { flush_output(); }};
};

}  // namespace fencevol
