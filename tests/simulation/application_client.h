// A client process of the application protocol, with one connection and one task.
#pragma once

#include "protocol/application_wire.h"
#include "runtime/loop/task.h"
#include "simulation/simulator/simulator.h"

namespace fencevol {

struct ApplicationReply {
  uint32_t error = 0;  // nbd::error_io if the connection closed.
  uint64_t value = 0;  // The result, or the 8 bytes of a read.
};

class ApplicationClient final : private StreamHandler {
 public:
  explicit ApplicationClient(SimulatedProcess& process) : process_(process) {}

  Task<bool> open_disk(std::string name);
  // Returns the cookie.
  uint64_t send_request(nbd::RequestHeader header, ByteView payload = {});
  // Returns nothing at `timeout`.
  Task<std::optional<ApplicationReply>> wait_for_reply(uint64_t cookie, Duration timeout);
  Task<ApplicationReply> run_request(nbd::RequestHeader header, Bytes payload = {});

  // Whether the host's latest promise is still running, even if the connection has closed since.
  bool has_promise() const { return get_loop().get_time() < promise_end_; }
  SimulatedProcess& get_process() const { return process_; }
  EventLoop& get_loop() const { return process_.get_main_loop(); }
  // The tasks of this scope end with the process.
  TaskScope& get_tasks() { return tasks_; }

 private:
  size_t on_data(ByteView data) override;
  void on_close(const Error& error) override;

  // Each returns the size of the message at the start of `data`, or 0 if it is incomplete.
  size_t parse_message(ByteView data);
  size_t parse_option_reply(ByteView data);
  size_t parse_chunk(ByteView data);

  void send_bytes(ByteView data);
  void record_reply(uint64_t cookie, ApplicationReply reply);

  static constexpr uint64_t handshake_cookie = 1;

  SimulatedProcess& process_;
  std::unique_ptr<Stream> stream_;
  bool has_greeting_ = false;
  bool is_open_ = false;
  uint64_t last_cookie_ = handshake_cookie;
  uint64_t lock_cookie_ = 0;
  TimePoint promise_end_;
  std::map<uint64_t, ApplicationReply> replies_;
  std::unique_ptr<Timer> wake_timer_;
  TaskScope tasks_;
};

}  // namespace fencevol
