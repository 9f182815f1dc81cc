// Replaces send() in this program, which is linked with --wrap=send.
#pragma once

#include <cstddef>

namespace fencevol {

// While it exists, each send() of its thread succeeds completely, and the data is discarded. What a
// real socket accepts depends on its buffer size, its congestion window and the kernel's memory.
class SendMock {
 public:
  SendMock();
  SendMock(const SendMock&) = delete;
  SendMock& operator=(const SendMock&) = delete;
  ~SendMock();

  size_t sent_size = 0;
};

}  // namespace fencevol
