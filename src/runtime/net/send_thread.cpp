#include "runtime/net/send_thread.h"

#include <sys/socket.h>

#include "base/check.h"
#include "base/log.h"
#include "runtime/cpu_affinity.h"
#include "runtime/loop/reactor.h"

namespace fencevol {

ThreadedSend::~ThreadedSend() {
  while (is_running_.load(std::memory_order_acquire)) {
    std::this_thread::yield();
  }
}

std::optional<int> ThreadedSend::take_result() {
  if (is_running_.load(std::memory_order_acquire)) {
    return std::nullopt;
  }
  is_pending_ = false;
  return result_;
}

SendThread::SendThread(uint32_t cpu, Duration poll_time)
    : thread_([this, cpu, poll_time](const std::stop_token& stop_token) {
        ::pthread_setname_np(::pthread_self(), "send");
        if (const Status status = set_thread_cpus({cpu}); !status) {
          log_warning("the send thread keeps sharing its CPUs: {}", status.error().message);
        }
        run_thread(stop_token, poll_time);
      }) {}

SendThread::~SendThread() {
  thread_.request_stop();
  // The thread cannot fall asleep while this count is positive.
  queued_count_ = max_queued_count;
  queued_count_.notify_one();
}

bool SendThread::try_submit(ThreadedSend& send, int socket, ByteView data) {
  int count = queued_count_;
  do {
    if (count == sleeping || count == max_queued_count) {
      return false;
    }
  } while (!queued_count_.compare_exchange_weak(count, count + 1));
  send.is_pending_ = true;
  send.socket_ = socket;
  send.data_ = data;
  send.is_running_.store(true, std::memory_order_release);
  FENCEVOL_CHECK(queue_.push(&send));
  return true;
}

void SendThread::wake_thread() {
  if (int count = sleeping; queued_count_.compare_exchange_strong(count, 0)) {
    queued_count_.notify_one();
  }
}

void SendThread::run_thread(const std::stop_token& stop_token, Duration poll_time) {
  while (!stop_token.stop_requested()) {
    queued_count_.wait(sleeping);
    TimePoint deadline = read_boot_clock() + poll_time;
    while (read_boot_clock() < deadline && !stop_token.stop_requested()) {
      if (try_perform_send()) {
        deadline = read_boot_clock() + poll_time;
      } else {
        std::this_thread::yield();
      }
    }
    int count = 0;
    queued_count_.compare_exchange_strong(count, sleeping);
  }
}

bool SendThread::try_perform_send() {
  ThreadedSend* send = nullptr;
  if (!queue_.pop(send)) {
    return false;
  }
  const ssize_t size = ::send(send->socket_, send->data_.data(), send->data_.size(), MSG_NOSIGNAL);
  send->result_ = size < 0 ? -errno : static_cast<int>(size);
  send->is_running_.store(false, std::memory_order_release);
  --queued_count_;
  return true;
}

}  // namespace fencevol
