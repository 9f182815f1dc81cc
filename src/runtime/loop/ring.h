// One io_uring, with requests that are owned objects. Needs Linux 6.1.
#pragma once

#include <liburing.h>
#include <boost/intrusive/list.hpp>

#include <deque>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/callback.h"
#include "base/error.h"
#include "runtime/net/receive_buffers.h"

namespace fencevol {

using UnlinkingListHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <class Element>
using UnlinkingList = boost::intrusive::list<Element, boost::intrusive::constant_time_size<false>>;

class Ring;

// The streams of one class share its receive buffers, and take turns when those run out.
enum class InputClass : uint8_t { normal, prioritized };

// One request at a time, possibly multishot. Destruction waits until the kernel has released the
// request, and drops its completions.
class Operation : public UnlinkingListHook {
 public:
  // `result` is the system call's, or a negated errno. `data` is what a receive delivered, and is
  // valid until the call returns. The handler may destroy the operation as its last action.
  using Handler = Callback<int /*result*/, ByteView /*data*/>;

  Operation(Ring& ring, Handler handler) : ring_(ring), handler_(std::move(handler)) {}
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;
  ~Operation();

  // Returns the entry that the caller prepares at once.
  io_uring_sqe* start();
  void start_poll(int descriptor, unsigned events);
  // Receives at most `size` bytes once. Without `size`, the receive is multishot.
  void start_receive(int socket, std::optional<size_t> size, InputClass input_class);
  // A non-blocking send on a kernel worker thread. `data` stays valid until the completion.
  void start_offloaded_send(int socket, ByteView data);
  // Asks for the final completion, which follows those that are already on their way.
  void request_cancellation();

  // True from start() until the handler is called for the final completion.
  bool is_pending() const { return is_pending_; }

 private:
  friend class Ring;

  Ring& ring_;
  Handler handler_;
  bool is_pending_ = false;
  InputClass input_class_ = InputClass::normal;
};

// Used from the thread that created it; after shut_down(), from any one thread.
class Ring {
 public:
  static Result<std::unique_ptr<Ring>> create();
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring();

  // Precedes the first receive of that class. Only InputClass::normal is enabled at first.
  Status enable_input_class(InputClass input_class);
  bool has_prioritized_input() { return get_buffers(InputClass::prioritized).is_registered(); }

  // Otherwise the kernel's worker threads inherit the affinity of the ring's thread.
  Status set_worker_cpus(const cpu_set_t& cpus);

  // Returns an entry for a request whose completion is ignored.
  io_uring_sqe* get_entry();
  bool has_unsubmitted_entries() const { return io_uring_sq_ready(&ring_) != 0; }
  void submit();

  // Submits and collects completions in one system call. If `may_block`, waits for at least one.
  void poll(bool may_block);
  // False before Linux 6.15, which counts a blocked poll() as iowait.
  bool can_avoid_iowait() const;
  size_t get_completion_count() const { return completions_.size(); }
  // False only if no completion of `operation` waits for its dispatch.
  bool may_have_completion(const Operation& operation) const;
  // An upper bound of the input of `operation` that has left its socket, and waits for its
  // dispatch.
  size_t count_received_bytes(const Operation& operation) const;
  // Calls the handler of the oldest collected completion.
  void dispatch_completion();

  // Ends every request in flight. Later requests are never submitted.
  void shut_down();

 private:
  friend class Operation;

  struct Completion {
    Operation* operation;  // Null if it was destroyed.
    int result;
    uint32_t flags;
    InputClass input_class;
  };

  Ring() = default;
  Status initialize();
  int submit_and_wait();
  void collect_completions();
  // Returns whether the kernel had any.
  bool collect_deferred_completions();
  void wait_for_release(Operation& operation);
  void abandon_operation(Operation& operation);
  ReceiveBuffers& get_buffers(InputClass input_class) {
    return buffers_[static_cast<size_t>(input_class)];
  }

  io_uring ring_{.ring_fd = -1};
  std::array<ReceiveBuffers, 2> buffers_;
  UnlinkingList<Operation> operations_in_kernel_;
  std::deque<Completion> completions_;
  bool is_shut_down_ = false;
  io_uring_sqe discarded_entry_{};
};

}  // namespace fencevol
