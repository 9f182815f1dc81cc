// The blocking primitives of the library: the clock, and a Unix socket whose waits can be ended.
#pragma once

#include <initializer_list>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace fencevol::client {

inline constexpr TimePoint no_deadline = TimePoint::max();

// CLOCK_BOOTTIME, which the host's lease also uses.
TimePoint read_clock();

class Socket {
 public:
  Socket(const std::string& path, TimePoint deadline);
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket();

  // Sends the concatenation of `parts`. Returns false if the peer has closed, or at interrupt().
  [[nodiscard]] bool send_bytes(std::initializer_list<ByteView> parts);
  // Returns how many bytes are available now, at most `output.size()`. Throws at the end of input.
  size_t receive_available(MutableByteView output);
  // Returns whether one of the poll `events` or an error has occurred. Returns false at `deadline`,
  // and at interrupt().
  bool wait_for_events(short events, TimePoint deadline) const;

  // Ends every current and future wait, by making get_interrupt_descriptor() readable.
  void interrupt();
  int get_interrupt_descriptor() const { return interrupt_descriptor_; }

 private:
  void connect_path(const std::string& path, TimePoint deadline);
  void close_descriptors();

  int descriptor_ = -1;
  int interrupt_descriptor_ = -1;
};

}  // namespace fencevol::client
