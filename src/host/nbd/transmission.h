// The transmission phase of one connection.
//
// Requests start in the order received and run concurrently. A request is split into operations
// (operation_plan.h), and each starts once the connection can be charged for its memory. A request
// of any size therefore needs a bounded amount of memory.
//
// A query, which is a read or a block status request, waits while earlier replies are unsent. A
// proxy may read those only after its own send has ended. So once the output stalls, queries are
// deferred, and the input behind them is consumed (journal/nbd-memory.md).
//
// A read or write that needs no wait ends while its header is parsed. It has no Request, operation
// or buffer: its data is copied once, between the socket's buffer and the cache.
#pragma once

#include <list>
#include <optional>

#include "base/node_pool.h"
#include "host/disk/access/traffic.h"
#include "host/nbd/application_session.h"
#include "host/nbd/client_socket.h"
#include "host/nbd/connection_control.h"
#include "host/nbd/operation_plan.h"
#include "host/nbd/request.h"
#include "runtime/net/byte_queue.h"

namespace fencevol::nbd {

struct Request {
  uint64_t cookie = 0;
  uint64_t offset = 0;  // Of the part that no operation covers yet.
  uint32_t length = 0;  // Of that part.
  uint16_t command = 0;
  uint16_t flags = 0;
  uint32_t operation_count = 0;  // Unfinished operations.
  uint32_t context_index = 0;    // Of the next operation of a block status request.
  bool needs_flush = false;      // A flush follows the other operations.
  bool needs_reply = true;
  bool awaits_fence = false;  // See Transmission::finish_fence().
  std::optional<Error> error;
  uint32_t total_length = 0;
  uint64_t input_position = 0;  // Of its header.
  TimePoint start_time;
  // The connection's count of acknowledged modifications at the start of this request's flush.
  std::optional<uint64_t> flushed_count;
};

using RequestIterator = std::list<Request>::iterator;

// One call of the DiskHandle.
struct DiskOperation {
  RequestIterator request;
  uint64_t offset = 0;
  uint32_t length = 0;
  size_t charged_memory = 0;
  BufferPool::Buffer buffer;
};

using OperationIterator = std::list<DiskOperation>::iterator;

// Shared by all connections of a host.
struct RequestPools {
  NodePool<Request> requests;
  NodePool<DiskOperation> operations;
  BufferPool buffers;
};

class Transmission {
 public:
  // `disk` is null if the epoch has already ended.
  Transmission(EventLoop& loop, ConnectionControl& control, ClientSocket& socket,
               RequestPools& pools, LockTokenTable& lock_tokens, TrafficRecorder& recorder,
               const Limits& limits, NegotiatedFeatures features, DiskHandle* disk);

  // Continues the current request, handles the start of `data` and returns its length.
  size_t consume_input(ByteView data);
  bool is_accepting_input() const { return !is_blocked_ && (!is_stopped_ || current_request_); }
  // No request is in progress, so the disk can be closed.
  bool is_idle() const {
    return requests_.empty() && submission_waiters_.empty() && modification_waiters_.empty() &&
           barrier_tasks_.is_empty() && (!applications_ || applications_->is_idle());
  }
  // See ApplicationSession.
  bool holds_locks() const { return applications_ && applications_->holds_locks(); }
  Task<> drain_lock_tokens();
  TimePoint get_promise_end() const {
    return applications_ ? applications_->get_promise_end() : TimePoint{};
  }

  // For the end of a lock that protects the client. Both cover all that it has sent so far, whether
  // that is running, throttled or unread. The first makes the release wait for those modifications.
  void protect_sent_writes() { protected_input_end_ = find_input_end(); }
  // Fails those of them that have not started.
  void reject_sent_writes(Error error) { reject_writes(find_input_end(), std::move(error)); }
  // Whether one of either kind lacks its reply. After a reconnect, the client would repeat it.
  bool has_unanswered_protected_write() const;

  // For a move. While it is paused no further request starts, but the current one continues.
  void set_paused(bool is_paused) {
    max_request_count_ = is_paused ? 0 : limits_.max_requests_per_connection;
  }
  // Requires is_idle(). `disk` may be null while it is paused or stopped.
  void set_disk(DiskHandle* disk);
  bool has_application_commands() const { return applications_ != nullptr; }

  // No further request starts. The current one may still receive its payload.
  void stop_requests();
  // Also drops, without a reply, the part of the current request that has not started (I7).
  void abort_requests();
  // For the end of the epoch, after Volume::close(): fails all unfinished and future requests (I6).
  void fail_requests();
  // Sends the errors of the modifications among them. A target can apply one until the host is
  // `fenced`, so an earlier error would let it take effect after its failure.
  void finish_fence();
  // Whether a modification has started whose reply has not left the output queue, or may be among
  // those of has_unrelayed_reply().
  bool has_unanswered_modification() const;
  // Whether the peer has sent a modification to a shared disk, and has yet to read a reply. Any
  // peer may be a proxy, which discards its unread replies when a send to a closed socket fails.
  bool has_unrelayed_reply() const;
  // Whether the requests are those of a QEMU, which repeats them after a reconnect.
  bool has_qemu_requests() const { return has_qemu_cookie_ && !features_.contexts.empty(); }
  bool has_received_modification() const { return has_received_modification_; }
  // Whether a modification was acknowledged after the start of the last successful flush.
  bool has_unflushed_modification() const { return flushed_count_ < acknowledged_count_; }
  uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  // The modifications up to `count`, a value of get_acknowledged_count(), are committed.
  void record_commit(uint64_t count) { flushed_count_ = std::max(flushed_count_, count); }
  bool has_received_disconnect() const { return has_received_disconnect_; }
  void on_output_sent();

 private:
  // Each returns false if it needs more input, or is blocked.
  bool start_request(ByteView& input);
  bool start_application_request(const RequestHeader& header, ByteView& input);
  bool continue_request(ByteView& input);
  bool receive_payload(ByteView& input);
  bool skip_failed_request(ByteView& input);
  bool block_input();

  // Returns false if the request waits for memory, for the output or for other operations.
  bool try_start_operation(RequestIterator request);
  OperationKind get_operation_kind(const Request& request) const;
  bool has_running_operation() const { return operations_.size() > (receiving_operation_ ? 1 : 0); }
  // `request` is the current one or the first deferred one, and starts no further operation.
  void end_submission(RequestIterator request);
  void drop_unstarted_part(RequestIterator request);
  void cancel_abandoned_zeroing();
  void abort_if_reply_is_incomplete();

  void continue_deferred_queries();
  bool has_unfinished_query() const { return !deferred_queries_.empty() || exclusive_read_; }
  bool may_pass_queries() const { return is_output_stalled_ && socket_.has_queued_output(); }
  bool can_charge_request();
  // The connection's memory, except that of deferred queries and of held output.
  size_t get_operation_memory() const;

  bool try_schedule_request(uint16_t command, TimePoint now);
  bool try_admit_request(const RequestHeader& header);
  Status check_request(const RequestHeader& header, uint64_t input_position);
  Status check_write_permission(uint64_t input_position);
  // These take a valid request, and return false if it needs operations.
  bool try_read_at_once(const RequestHeader& header);
  bool try_write_at_once(const RequestHeader& header, ByteView& input);

  bool has_unsubmitted_modification() const;
  uint32_t get_remaining_length() const;  // Of the current request, and not yet received.
  // As the barrier of DiskHandle::set_submission_barrier().
  void run_barrier(bool is_same_disk, Callback<> done);
  void finish_barrier(bool is_same_disk, Callback<> done);
  uint64_t find_input_end() const { return consumed_size_ + socket_.count_unread_input(); }
  void reject_writes(uint64_t input_end, Error error);
  Task<std::monostate> wait_for_protected_writes(uint64_t input_end);
  void wait_for_submission(Callback<> done);
  // These two consider only the requests that start before `input_end`.
  bool has_running_modification(uint64_t input_end = UINT64_MAX) const;
  bool has_running_write_or_atomic(uint64_t input_end = UINT64_MAX) const;
  void start_submission_timeout();
  void on_submission_timer();
  void fail_current_request(Error error);

  OperationIterator create_operation(RequestIterator request, uint32_t length, size_t memory);
  void submit_operation(OperationIterator operation);
  void submit_flush(RequestIterator request);
  void finish_read(OperationIterator operation, Status status);
  void start_block_status(OperationIterator operation, size_t context_index);
  void finish_block_status(OperationIterator operation, size_t context_index,
                           Result<std::vector<AllocationRun>> runs);
  void finish_operation(OperationIterator operation, Status status);
  void finish_request_if_complete(RequestIterator request);

  EventLoop& loop_;
  ConnectionControl& control_;
  ClientSocket& socket_;
  RequestPools& pools_;
  TrafficRecorder& recorder_;
  const Limits& limits_;
  const NegotiatedFeatures features_;
  size_t max_request_count_ = limits_.max_requests_per_connection;
  DiskHandle* disk_ = nullptr;
  std::unique_ptr<ApplicationSession> applications_;  // Null unless the client negotiated it.

  std::list<Request> requests_;
  std::list<DiskOperation> operations_;
  // The request that still has operations to submit, or payload to skip.
  std::optional<RequestIterator> current_request_;
  // Its write operation that is not submitted yet, because only `received_length_` has arrived.
  std::optional<OperationIterator> receiving_operation_;
  uint32_t received_length_ = 0;
  uint32_t step_request_count_ = 0;  // The requests that have started in the current step.
  // They wait for the current request. No other one starts until they have been called.
  std::vector<Callback<>> submission_waiters_;
  const std::unique_ptr<Timer> submission_timer_;
  // They wait for all modifications of the stopped connection.
  std::vector<Callback<>> modification_waiters_;
  const std::unique_ptr<Timer> modification_timer_;
  uint32_t unsubmitted_length_ = 0;  // get_remaining_length() at the start of that timer.
  size_t unsent_length_ = 0;         // Of the output, at that time.
  size_t operation_count_at_timer_start_ = 0;
  // Positions in the input. During consume_input(), the first is the end of its `data`.
  uint64_t consumed_size_ = 0;
  uint64_t protected_input_end_ = 0;
  uint64_t rejected_input_end_ = 0;
  Error rejection_;
  // The read of several operations whose simple reply has, or is about to have, exclusive output.
  std::optional<RequestIterator> exclusive_read_;
  std::list<RequestIterator> deferred_queries_;  // They have operations to submit.
  // The lowest get_operation_memory() since a query's operation was last charged.
  size_t query_memory_ = 0;
  const std::unique_ptr<Timer> stall_timer_;
  bool is_output_stalled_ = false;   // Until it drains.
  uint64_t acknowledged_count_ = 0;  // Of the modifications that succeeded without a flush.
  uint64_t flushed_count_ = 0;       // Those of them that a flush has covered.
  uint64_t min_unused_cookie_ = 0;
  bool has_qemu_cookie_ = false;
  bool has_queued_modification_reply_ = false;
  bool has_received_modification_ = false;
  bool is_blocked_ = false;        // Until an operation finishes or the output drains.
  bool was_ever_blocked_ = false;  // So requests may have accumulated in the socket.
  bool is_throttled_ = false;      // The disk's rate limit delays the next request.
  bool is_stopped_ = false;
  bool is_aborted_ = false;  // No further reply reaches the client.
  bool has_received_disconnect_ = false;
  TaskScope barrier_tasks_;
};

}  // namespace fencevol::nbd
