// A thread with a CPU of its own that performs the small sends of busy loops. Such a send costs
// more than the rest of a commit, because it wakes the receiver (journal/roofline.md).
#pragma once

#include <boost/lockfree/queue.hpp>

#include <atomic>
#include <optional>
#include <thread>

#include "base/bytes.h"
#include "base/time.h"

namespace fencevol {

// One non-blocking send at a time, for use by one loop. Destruction waits for its end.
class ThreadedSend {
 public:
  ThreadedSend() = default;
  ThreadedSend(const ThreadedSend&) = delete;
  ThreadedSend& operator=(const ThreadedSend&) = delete;
  ~ThreadedSend();

  // True from the submission until take_result() returns a value.
  bool is_pending() const { return is_pending_; }
  // Returns the number of bytes sent or a negated errno, or nothing while the send is running.
  std::optional<int> take_result();

 private:
  friend class SendThread;

  bool is_pending_ = false;
  std::atomic<bool> is_running_ = false;
  int socket_ = -1;
  ByteView data_;
  int result_ = 0;
};

// Thread-safe, and outlives its sends.
class SendThread {
 public:
  // A longer queue would delay a send more than the loop's own thread does.
  static constexpr int max_queued_count = 16;

  // The thread starts asleep. Once woken, it polls until it has had no send for `poll_time`.
  SendThread(uint32_t cpu, Duration poll_time);
  SendThread(const SendThread&) = delete;
  SendThread& operator=(const SendThread&) = delete;
  ~SendThread();

  // Returns false if the thread sleeps or its queue is full. Otherwise `socket` and `data` must
  // stay valid while `send` is pending.
  bool try_submit(ThreadedSend& send, int socket, ByteView data);
  void wake_thread();

 private:
  static constexpr int sleeping = -1;

  void run_thread(const std::stop_token& stop_token, Duration poll_time);
  bool try_perform_send();

  std::atomic<int> queued_count_ = sleeping;  // Includes the send that is running.
  boost::lockfree::queue<ThreadedSend*, boost::lockfree::capacity<max_queued_count>> queue_;
  std::jthread thread_;
};

}  // namespace fencevol
