#include "runtime/loop/ring.h"

#include <algorithm>

#include "base/check.h"
#include "base/identifiers.h"
#include "base/posix.h"
#include "runtime/mapping_mutex.h"

namespace fencevol {
namespace {

// Recent kernels charge the queues and the buffer ring to RLIMIT_MEMLOCK, which all processes of a
// user share. These sizes cost 16 KiB, so the default limit of 8 MiB allows 512 loops.
constexpr unsigned submission_entry_count = 64;
constexpr unsigned completion_entry_count = 256;
// Waking a worker costs as much as the send, so the workers must be few enough to stay busy.
constexpr unsigned send_worker_count = 2;
// IORING_FEAT_NO_IOWAIT and IORING_ENTER_NO_IOWAIT, which liburing 2.3 lacks.
constexpr unsigned no_iowait_feature = 1U << 17;
constexpr unsigned no_iowait_flag = 1U << 7;

tl::unexpected<Error> make_setup_error(int error_number) {
  tl::unexpected<Error> error = make_system_error("cannot set up", "io_uring", error_number);
  error.value().message += error_number == ENOMEM
                               ? "; raise the limit on locked memory (ulimit -l)"
                               : "; Linux 6.1 or later is required, with io_uring permitted";
  return error;
}

// The kernel leaves the entries queued after these errors, and the next call submits them.
void check_enter_result(int result) {
  FENCEVOL_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -EBUSY,
                 "io_uring_enter returned {}", result);
}

}  // namespace

Operation::~Operation() {
  if (is_pending_) {
    ring_.abandon_operation(*this);
  }
}

io_uring_sqe* Operation::start() {
  FENCEVOL_CHECK(!is_pending_);
  io_uring_sqe* entry = ring_.get_entry();
  io_uring_sqe_set_data(entry, this);
  is_pending_ = true;
  if (!ring_.is_shut_down_) {
    ring_.operations_in_kernel_.push_back(*this);
  }
  return entry;
}

void Operation::start_poll(int descriptor, unsigned events) {
  io_uring_prep_poll_add(start(), descriptor, events);
}

void Operation::start_receive(int socket, std::optional<size_t> size, InputClass input_class) {
  io_uring_sqe* entry = start();
  if (size) {
    io_uring_prep_recv(entry, socket, nullptr, *size, 0);
  } else {
    io_uring_prep_recv_multishot(entry, socket, nullptr, 0, 0);
  }
  entry->flags |= IOSQE_BUFFER_SELECT;
  entry->buf_group = to_integer(input_class);
  input_class_ = input_class;
}

void Operation::start_offloaded_send(int socket, ByteView data) {
  io_uring_sqe* entry = start();
  io_uring_prep_send(entry, socket, data.data(), data.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  entry->flags |= IOSQE_ASYNC;
}

void Operation::request_cancellation() {
  if (is_linked()) {
    io_uring_prep_cancel(ring_.get_entry(), this, 0);
  }
}

Result<std::unique_ptr<Ring>> Ring::create() {
  std::unique_ptr<Ring> ring(new Ring);
  return ring->initialize().map([&ring] { return std::move(ring); });
}

Status Ring::initialize() {
  const std::lock_guard lock(mapping_mutex);
  io_uring_params parameters{.cq_entries = completion_entry_count,
                             .flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL |
                                      IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
  if (const int result = io_uring_queue_init_params(submission_entry_count, &ring_, &parameters);
      result < 0) {
    ring_.ring_fd = -1;
    return make_setup_error(-result);
  }
  // The first limit, for disk requests, stays as it is.
  std::array<unsigned, 2> worker_limits = {0, send_worker_count};
  if (const int result = io_uring_register_iowq_max_workers(&ring_, worker_limits.data());
      result < 0) {
    return make_setup_error(-result);
  }
  return enable_input_class(InputClass::normal);
}

Status Ring::enable_input_class(InputClass input_class) {
  ReceiveBuffers& buffers = get_buffers(input_class);
  const int result =
      buffers.is_registered() ? 0 : buffers.register_group(ring_, to_integer(input_class));
  return result < 0 ? make_setup_error(-result) : Status();
}

Status Ring::set_worker_cpus(const cpu_set_t& cpus) {
  const int result = io_uring_register_iowq_aff(&ring_, sizeof(cpus), &cpus);
  return result < 0 ? make_system_error("cannot set the CPUs of", "io_uring's workers", -result)
                    : Status();
}

Ring::~Ring() {
  if (ring_.ring_fd >= 0) {
    shut_down();
    const std::lock_guard lock(mapping_mutex);
    io_uring_queue_exit(&ring_);
  }
}

io_uring_sqe* Ring::get_entry() {
  if (is_shut_down_) {
    return &discarded_entry_;
  }
  io_uring_sqe* entry = nullptr;
  while ((entry = io_uring_get_sqe(&ring_)) == nullptr) {
    submit();
  }
  io_uring_sqe_set_data(entry, nullptr);
  return entry;
}

void Ring::submit() {
  check_enter_result(io_uring_submit(&ring_));
  collect_completions();
}

bool Ring::can_avoid_iowait() const {
  return (ring_.features & no_iowait_feature) != 0;
}

// io_uring_submit_and_wait() takes no flags. The fault tests intercept each call that submits, and
// find the new entries from `sqe_head`.
int Ring::submit_and_wait() {
  io_uring_smp_store_release(ring_.sq.ktail, ring_.sq.sqe_tail);
  const int result =
      io_uring_enter(ring_.ring_fd, io_uring_sq_ready(&ring_), 1,
                     IORING_ENTER_GETEVENTS | (can_avoid_iowait() ? no_iowait_flag : 0), nullptr);
  ring_.sq.sqe_head = ring_.sq.sqe_tail;
  return result;
}

void Ring::poll(bool may_block) {
  const bool blocks = may_block && completions_.empty();
  check_enter_result(blocks ? submit_and_wait() : io_uring_submit_and_get_events(&ring_));
  collect_completions();
  // A signal, such as SIGSTOP, ends the wait before deferred completions are posted. Input that
  // arrived during the pause must be seen before the timeouts that expired during it.
  if (blocks && completions_.empty()) {
    collect_deferred_completions();
  }
  // Recent kernels run 20 ready requests in a call, in order of arrival. Disk completions and
  // prioritized input must not wait behind hundreds of streams (journal/false-exclusions.md).
  if (has_prioritized_input() && completions_.size() >= ReceiveBuffers::buffer_count / 2) {
    while (collect_deferred_completions()) {
    }
  }
}

bool Ring::collect_deferred_completions() {
  const size_t previous_count = completions_.size();
  check_enter_result(io_uring_get_events(&ring_));
  collect_completions();
  return completions_.size() != previous_count;
}

void Ring::collect_completions() {
  unsigned head = 0;
  unsigned count = 0;
  io_uring_cqe* entry = nullptr;
  io_uring_for_each_cqe(&ring_, head, entry) {
    ++count;
    if (auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(entry))) {
      completions_.push_back({operation, entry->res, entry->flags, operation->input_class_});
      if ((entry->flags & IORING_CQE_F_MORE) == 0) {
        operation->unlink();
      }
    }
  }
  io_uring_cq_advance(&ring_, count);
}

bool Ring::may_have_completion(const Operation& operation) const {
  return io_uring_cq_ready(&ring_) != 0 || io_uring_cq_has_overflow(&ring_) ||
         std::ranges::find(completions_, &operation, &Completion::operation) != completions_.end();
}

size_t Ring::count_received_bytes(const Operation& operation) const {
  if (io_uring_cq_has_overflow(&ring_)) {
    return ReceiveBuffers::buffer_count * ReceiveBuffers::buffer_size;
  }
  size_t size = 0;
  unsigned head = 0;
  io_uring_cqe* entry = nullptr;
  io_uring_for_each_cqe(&ring_, head, entry) {
    size += io_uring_cqe_get_data(entry) == &operation ? std::max(entry->res, 0) : 0;
  }
  for (const Completion& completion : completions_) {
    size += completion.operation == &operation ? std::max(completion.result, 0) : 0;
  }
  return size;
}

void Ring::dispatch_completion() {
  const Completion completion = completions_.front();
  completions_.pop_front();
  const bool has_buffer = (completion.flags & IORING_CQE_F_BUFFER) != 0;
  const auto buffer_index = static_cast<uint16_t>(completion.flags >> IORING_CQE_BUFFER_SHIFT);
  ReceiveBuffers& buffers = get_buffers(completion.input_class);
  if (Operation* operation = completion.operation) {
    operation->is_pending_ = (completion.flags & IORING_CQE_F_MORE) != 0;
    const size_t size = has_buffer ? std::max(completion.result, 0) : 0;
    operation->handler_(completion.result, buffers.get_buffer(buffer_index).first(size));
  }
  if (has_buffer) {
    buffers.provide_buffer(buffer_index);
  }
}

void Ring::wait_for_release(Operation& operation) {
  // A disk request that has reached the device cannot be cancelled; it completes by itself.
  operation.request_cancellation();
  while (operation.is_linked()) {
    check_enter_result(io_uring_submit_and_wait(&ring_, 1));
    collect_completions();
  }
}

void Ring::abandon_operation(Operation& operation) {
  wait_for_release(operation);
  for (Completion& completion : completions_) {
    if (completion.operation == &operation) {
      completion.operation = nullptr;
    }
  }
}

void Ring::shut_down() {
  while (!operations_in_kernel_.empty()) {
    wait_for_release(operations_in_kernel_.front());
  }
  is_shut_down_ = true;
}

}  // namespace fencevol
