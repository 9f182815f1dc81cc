#include "unit/runtime/send_mock.h"

#include <sys/types.h>

namespace fencevol {
namespace {

thread_local SendMock* active_mock = nullptr;

}  // namespace

SendMock::SendMock() {
  active_mock = this;
}

SendMock::~SendMock() {
  active_mock = nullptr;
}

ssize_t send_to_kernel(int socket, const void* data, size_t size, int flags) asm("__real_send");
ssize_t intercept_send(int socket, const void* data, size_t size, int flags) asm("__wrap_send");

ssize_t intercept_send(int socket, const void* data, size_t size, int flags) {
  if (active_mock == nullptr) {
    return send_to_kernel(socket, data, size, flags);
  }
  active_mock->sent_size += size;
  return static_cast<ssize_t>(size);
}

}  // namespace fencevol
