// The application locks and atomic operations of one connection.
//
// A lock request that waits counts against Limits::max_locks_per_connection only, so it delays
// neither other requests nor the close. Promises are output, so paused input cannot delay them.
#pragma once

#include <map>

#include "host/disk/access/traffic.h"
#include "host/nbd/application_request.h"
#include "host/nbd/client_socket.h"
#include "host/nbd/lock_tokens.h"

namespace fencevol::nbd {

class ApplicationSession {
 public:
  // `disk` is null if the epoch has already ended.
  ApplicationSession(EventLoop& loop, ConnectionControl& control, ClientSocket& socket,
                     LockTokenTable& lock_tokens, TrafficRecorder& recorder, const Limits& limits,
                     DiskHandle* disk);

  // If it is false, the connection makes progress when that may have changed.
  bool can_start_request(size_t payload_size);
  // `input_position` is that of the header in the connection's input. An atomic operation fails
  // with an error of `write_permission`.
  void start_request(const RequestHeader& header, ByteView payload, uint64_t input_position,
                     const Status& write_permission);
  // No atomic operation or unlock is in progress.
  bool holds_locks() const { return held_count_ > 0; }
  bool is_idle() const { return operations_.empty(); }
  // Considers only the requests that start before `input_end`.
  bool has_running_atomic(uint64_t input_end = UINT64_MAX) const;

  // Cancels the waiting locks and makes no further promise. DiskHandle::close() releases the rest.
  void stop_requests();
  // For the end of the epoch. Closes the connection if it holds a lock, which tells the client.
  void fail_requests();
  // As Transmission::finish_fence(), for the atomic operations.
  void finish_fence();
  // Call it when is_idle(), before DiskHandle::close() releases the locks.
  Task<> drain_lock_tokens();

  // The end of the last promise for the locks that are still held; the past if there are none.
  TimePoint get_promise_end() const { return held_count_ > 0 ? promise_end_ : TimePoint{}; }

 private:
  enum class LockState : uint8_t { waiting, held, releasing };

  struct Lock {
    RangeLockId id{};
    LockState state = LockState::waiting;
    std::optional<ClientToken> token;  // Created when the client asks for it.
  };

  struct PendingOperation {
    uint64_t cookie = 0;
    size_t charged_memory = 0;
    bool is_atomic = false;
    uint64_t input_position = 0;
  };

  Status start_lock(uint64_t cookie, const LockCommand& command);
  void finish_lock(uint64_t cookie, bool is_granted);
  Status start_unlock(uint64_t cookie, uint64_t lock_cookie);
  Task<Status> release_lock(Lock lock);
  Status send_lock_token(uint64_t cookie, uint64_t lock_cookie);
  void start_atomic(uint64_t cookie, AtomicCommand command, size_t payload_size);
  uint64_t start_operation(uint64_t cookie, size_t payload_size, bool is_atomic);
  void finish_operation(uint64_t number, const Result<uint64_t>& result);

  // Returns the time to tell the client.
  uint64_t make_promise();
  void renew_promise();
  void send_result(uint64_t cookie, const Result<uint64_t>& result);

  ConnectionControl& control_;
  ClientSocket& socket_;
  LockTokenTable& lock_tokens_;
  TrafficRecorder& recorder_;
  const Limits& limits_;
  DiskHandle* disk_;
  std::map<uint64_t, Lock> locks_;  // By the cookie of the lock request.
  size_t held_count_ = 0;           // Includes the locks that are being released.
  std::map<uint64_t, PendingOperation> operations_;
  uint64_t next_operation_number_ = 0;
  uint64_t input_position_ = 0;              // Of the last request.
  std::optional<Duration> longest_renewal_;  // The time that a just renewed lease had left.
  TimePoint promise_end_;
  size_t promise_queue_size_ = 0;  // The queued output after the last promise.
  TimePoint extra_promise_time_;   // When a client that reads nothing gets its last promise.
  TimePoint next_exit_check_time_;
  std::unique_ptr<Timer> promise_timer_;
  bool is_stopped_ = false;
  TaskScope releases_;
};

}  // namespace fencevol::nbd
