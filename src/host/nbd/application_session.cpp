#include "host/nbd/application_session.h"

#include <algorithm>

#include "base/counters.h"
#include "base/overloaded.h"
#include "host/nbd/reply.h"

namespace fencevol::nbd {
namespace {

// The state of an operation here and in the lower layers, besides its payload.
constexpr size_t operation_overhead = 1024;
constexpr Duration exit_check_interval = 1s;

}  // namespace

ApplicationSession::ApplicationSession(EventLoop& loop, ConnectionControl& control,
                                       ClientSocket& socket, LockTokenTable& lock_tokens,
                                       TrafficRecorder& recorder, const Limits& limits,
                                       DiskHandle* disk)
    : control_(control),
      socket_(socket),
      lock_tokens_(lock_tokens),
      recorder_(recorder),
      limits_(limits),
      disk_(disk),
      promise_timer_(loop.create_timer([this] { renew_promise(); })) {}

bool ApplicationSession::can_start_request(size_t payload_size) {
  return operations_.size() < limits_.max_requests_per_connection &&
         socket_.can_charge(operation_overhead + payload_size);
}

void ApplicationSession::start_request(const RequestHeader& header, ByteView payload,
                                       uint64_t input_position, const Status& write_permission) {
  input_position_ = input_position;
  const uint64_t cookie = header.cookie;
  Result<ApplicationCommand> command =
      disk_ == nullptr ? make_stale_error()
                       : parse_application_command(header, payload, disk_->get_info().size);
  const Status status = command.and_then([&](ApplicationCommand& parsed) {
    return std::visit(Overloaded{[&](const LockCommand& lock) { return start_lock(cookie, lock); },
                                 [&](const UnlockCommand& unlock) {
                                   return start_unlock(cookie, unlock.lock_cookie);
                                 },
                                 [&](const TokenCommand& request) {
                                   return send_lock_token(cookie, request.lock_cookie);
                                 },
                                 [&](AtomicCommand& atomic) {
                                   return write_permission.map([&] {
                                     start_atomic(cookie, std::move(atomic), payload.size());
                                   });
                                 }},
                      parsed);
  });
  if (!status) {
    send_result(cookie, forward_error(status));
  }
}

bool ApplicationSession::has_running_atomic(uint64_t input_end) const {
  return std::ranges::any_of(operations_, [input_end](const auto& entry) {
    return entry.second.is_atomic && entry.second.input_position < input_end;
  });
}

void ApplicationSession::stop_requests() {
  is_stopped_ = true;
  promise_timer_->cancel();
  std::erase_if(locks_, [this](const auto& entry) {
    const bool is_waiting = entry.second.state == LockState::waiting;
    if (is_waiting) {
      increment_counter<"nbd.lock_wait_cancelled_by_close">();
      disk_->cancel_lock(entry.second.id);
    }
    return is_waiting;
  });
}

void ApplicationSession::fail_requests() {
  disk_ = nullptr;
  promise_timer_->cancel();
  releases_.cancel_all();
  for (const auto& [number, operation] : std::map(operations_)) {
    if (!operation.is_atomic || is_stopped_) {
      finish_operation(number, make_stale_error());
    }
  }
  for (const auto& [cookie, lock] : std::exchange(locks_, {})) {
    if (lock.token) {
      lock_tokens_.revoke_token(*lock.token);
    }
    if (lock.state == LockState::waiting) {
      send_result(cookie, make_stale_error());
    }
  }
  if (std::exchange(held_count_, 0) > 0) {
    increment_counter<"nbd.lock_lost_by_fencing">();
    control_.start_close();
  }
}

void ApplicationSession::finish_fence() {
  while (disk_ == nullptr && !operations_.empty()) {
    finish_operation(operations_.begin()->first, make_stale_error());
  }
}

Task<> ApplicationSession::drain_lock_tokens() {
  for (const auto& [cookie, lock] : locks_) {
    if (lock.token) {
      co_await lock_tokens_.drain_token(*lock.token);
    }
  }
}

Status ApplicationSession::start_lock(uint64_t cookie, const LockCommand& command) {
  if (Status status = disk_->check_staleness(); !status) {
    return status;
  }
  if (locks_.contains(cookie)) {
    return make_error(ErrorCode::invalid_argument, "cookie {} already identifies a lock", cookie);
  }
  if (locks_.size() >= limits_.max_locks_per_connection) {
    return make_error(ErrorCode::busy, "the connection holds or waits for the maximum of {} locks",
                      limits_.max_locks_per_connection);
  }
  if (Status status = control_.prepare_lock_request(); !status) {
    return status;
  }
  locks_[cookie].id =
      disk_->acquire_lock(command.lock, command.wait,
                          [this, cookie](bool is_granted) { finish_lock(cookie, is_granted); });
  return {};
}

void ApplicationSession::finish_lock(uint64_t cookie, bool is_granted) {
  if (!is_granted) {
    locks_.erase(cookie);
    send_result(cookie, 0);
    return;
  }
  if (const Status status = disk_->check_staleness(); !status) {
    disk_->cancel_lock(locks_.extract(cookie).mapped().id);
    send_result(cookie, forward_error(status));
    return;
  }
  locks_.at(cookie).state = LockState::held;
  ++held_count_;
  send_result(cookie, make_promise());
  promise_timer_->start_unless_pending(limits_.promise_interval);
}

Status ApplicationSession::start_unlock(uint64_t cookie, uint64_t lock_cookie) {
  const auto found = locks_.find(lock_cookie);
  if (found == locks_.end() || found->second.state == LockState::releasing) {
    return make_error(ErrorCode::invalid_argument, "the connection has no lock {}", lock_cookie);
  }
  const uint64_t number = start_operation(cookie, 0, /*is_atomic=*/false);
  Lock& lock = found->second;
  if (lock.state == LockState::waiting) {
    increment_counter<"nbd.lock_wait_cancelled">();
    disk_->cancel_lock(lock.id);
    finish_lock(lock_cookie, false);
    finish_operation(number, 0);
    return {};
  }
  lock.state = LockState::releasing;
  control_.prepare_lock_release();
  releases_.spawn(release_lock(lock), [this, number, lock_cookie](const Status& status) {
    locks_.erase(lock_cookie);
    --held_count_;
    finish_operation(number, status.map([] { return uint64_t{0}; }));
  });
  return {};
}

Task<Status> ApplicationSession::release_lock(Lock lock) {
  if (lock.token) {
    co_await lock_tokens_.drain_token(*lock.token);
  }
  co_return co_await await_callback<Status>(
      [&](auto done) { disk_->release_lock(lock.id, std::move(done)); });
}

Status ApplicationSession::send_lock_token(uint64_t cookie, uint64_t lock_cookie) {
  const auto found = locks_.find(lock_cookie);
  if (found == locks_.end() || found->second.state != LockState::held) {
    return make_error(ErrorCode::invalid_argument, "the connection holds no lock {}", lock_cookie);
  }
  std::optional<ClientToken>& token = found->second.token;
  if (!token) {
    token = control_.create_lock_token();
  }
  send_result(cookie, static_cast<uint64_t>(*token));
  return {};
}

void ApplicationSession::start_atomic(uint64_t cookie, AtomicCommand command, size_t payload_size) {
  auto finish = [this, number = start_operation(cookie, payload_size, /*is_atomic=*/true),
                 length = get_operand_size(command.operation),
                 start_time = recorder_.get_time()](const Result<uint64_t>& result) {
    recorder_.record_request(RequestKind::write, length, start_time, !result);
    finish_operation(number, result);
  };
  disk_->execute_atomic(command.offset, std::move(command.operation), finish);
}

uint64_t ApplicationSession::start_operation(uint64_t cookie, size_t payload_size, bool is_atomic) {
  const size_t memory = operation_overhead + payload_size;
  socket_.charge_memory(memory);
  operations_[next_operation_number_] = {cookie, memory, is_atomic, input_position_};
  return next_operation_number_++;
}

void ApplicationSession::finish_operation(uint64_t number, const Result<uint64_t>& result) {
  const PendingOperation operation = operations_.extract(number).mapped();
  socket_.release_memory(operation.charged_memory);
  // After a stop, the fence may not have ended.
  if (disk_ != nullptr || !operation.is_atomic || !is_stopped_) {
    send_result(operation.cookie, result);
  }
  control_.schedule_progress();
}

uint64_t ApplicationSession::make_promise() {
  promise_end_ = std::max(promise_end_, disk_->promise_locks());
  // The monitors can grant a far shorter lease than this host's setting, which the margin is of.
  const Duration margin =
      std::min(limits_.promise_margin, longest_renewal_.value_or(Duration::max()) / 2);
  // At least 1, because 0 stands for a lock that is not granted.
  return std::max<int64_t>((promise_end_ - margin).time_since_epoch().count(), 1);
}

void ApplicationSession::renew_promise() {
  if (held_count_ == 0) {
    return;
  }
  const TimePoint previous_end = promise_end_;
  const TimePoint end = disk_->promise_locks();
  if (const Duration remaining = end - recorder_.get_time(); end > previous_end && remaining > 0s) {
    longest_renewal_ = std::max(longest_renewal_.value_or(0s), remaining);
  }
  const uint64_t promise = make_promise();
  // A client that has read nothing since the last promise gets only one more, halfway through that
  // one. If it resumes after the end of the promise that it knows, it waits for a current one.
  const TimePoint now = recorder_.get_time();
  const bool is_unread =
      socket_.has_queued_output() && socket_.get_queued_bytes() == promise_queue_size_;
  if (promise_end_ > previous_end && (!is_unread || now >= extra_promise_time_)) {
    extra_promise_time_ = is_unread ? TimePoint::max() : now + (promise_end_ - now) / 2;
    send_promise_chunk(socket_, promise);
    promise_queue_size_ = socket_.get_queued_bytes();
  }
  promise_timer_->start(limits_.promise_interval);
  if (now >= next_exit_check_time_) {
    next_exit_check_time_ = now + exit_check_interval;
    control_.close_if_client_exited();
  }
}

void ApplicationSession::send_result(uint64_t cookie, const Result<uint64_t>& result) {
  if (result) {
    send_result_chunk(socket_, cookie, *result);
    return;
  }
  control_.log_client_error(result.error());
  send_error_reply(socket_, cookie, result.error(),
                   {.has_structured_replies = true, .has_application_commands = true});
}

}  // namespace fencevol::nbd
