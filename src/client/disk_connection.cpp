#include "client/disk_connection.h"

#include <poll.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "protocol/export_name.h"

namespace fencevol::client {
namespace {

using nbd::get_wire_bytes;

// How often the watch thread reads promises, and notices a first lock.
constexpr Duration watch_interval = 50ms;
constexpr Duration max_condition_wait = 1h;
// How long another thread may take to handle input that has already arrived.
constexpr Duration receiver_timeout = 5ms;
// If the watch thread has not noticed the end of a promise for this long, the process was paused.
// The host then has this long to send a current one, for which the socket may have had no room.
constexpr Duration backlog_timeout = 1s;
// A longer gap between two runs of the watch thread is a pause of the process.
constexpr Duration max_run_gap = 4 * watch_interval;

fencevol_status convert_error(uint32_t error) {
  switch (error) {
    case nbd::error_invalid:
      return FENCEVOL_ERROR_INVALID_ARGUMENT;
    case nbd::error_no_space:
      return FENCEVOL_ERROR_NO_SPACE;
    case nbd::error_lock_limit:
      return FENCEVOL_ERROR_LOCK_LIMIT;
    case nbd::error_stale:
      return FENCEVOL_ERROR_STALE;
    default:
      return FENCEVOL_ERROR_IO;
  }
}

}  // namespace

DiskConnection::Call::Call(DiskConnection& connection, nbd::RequestHeader& header,
                           MutableByteView output)
    : connection(connection), header(header), output(output) {
  header.cookie = connection.next_cookie_++;
  connection.calls_[header.cookie] = this;
}

DiskConnection::Call::~Call() {
  connection.calls_.erase(header.cookie);
}

DiskConnection::DiskConnection(const std::string& socket_path, const std::string& disk_name,
                               TimePoint deadline)
    : socket_(socket_path, deadline),
      handshake_(run_handshake(socket_, disk_name, deadline)),
      marker_(socket_path, parse_export_name(disk_name).value_or(ExportName{}).disk_name,
              handshake_.marker) {}

DiskConnection::~DiskConnection() {
  if (watch_thread_.joinable()) {
    Guard guard(mutex_);
    record_failure({FENCEVOL_ERROR_CONNECTION, "the handle is closed"});
    guard.unlock();
    watch_thread_.join();
  }
}

uint64_t DiskConnection::run_request(nbd::RequestHeader header, ByteView payload,
                                     MutableByteView output) {
  Guard guard(mutex_);
  Call call(*this, header, output);
  send_request(guard, header, payload);
  wait_until(guard, no_deadline, [&call] { return call.is_done; });
  if (call.failure) {
    throw Failure(failure_.value_or(*call.failure));
  }
  return call.value;
}

uint64_t DiskConnection::acquire_lock(uint64_t offset, uint64_t length, uint16_t flags,
                                      TimePoint deadline) {
  marker_.check_directory();
  Guard guard(mutex_);
  start_watch_thread();
  nbd::RequestHeader header{
      .flags = flags, .command = nbd::command_lock, .offset = offset, .length = sizeof(nbd::Big64)};
  Call call(*this, header, {});
  if (!send_request(guard, header, get_wire_bytes(nbd::Big64{length}), deadline)) {
    throw Failure(FENCEVOL_ERROR_TIMEOUT, "the host did not read the request within the timeout");
  }
  // A grant is of no use until it has a promise that is still running.
  const bool is_answered = wait_until(guard, deadline, [&] {
    return call.is_done && (call.value == 0 || (!failure_ && read_clock() < promise_end_));
  });
  if (call.failure) {
    throw Failure(failure_.value_or(*call.failure));
  }
  if (!is_answered) {
    // Cancels the request, or releases the lock if its grant is on the way.
    const nbd::RequestHeader withdrawal{
        .command = nbd::command_unlock, .cookie = next_cookie_++, .offset = header.cookie};
    std::ranges::copy(get_wire_bytes(withdrawal), std::back_inserter(pending_withdrawals_));
    send_parts(guard, {}, {}, deadline);
    throw Failure(FENCEVOL_ERROR_TIMEOUT, "the lock was not granted within the timeout");
  }
  if (call.value == 0) {
    throw Failure(FENCEVOL_ERROR_BUSY, "a conflicting lock is held or awaited");
  }
  held_locks_.insert(header.cookie);
  marker_.add_lock(header.cookie);
  // A host looks for markers when it takes a lock and when it starts, so this one must precede
  // both.
  if (socket_.wait_for_events(POLLRDHUP, {})) {
    record_failure({FENCEVOL_ERROR_CONNECTION, "the host has stopped, crashed or been fenced"});
    throw Failure(*failure_);
  }
  return header.cookie;
}

// The lock counts as held until the reply, so that the call ends if the host stops its promises.
void DiskConnection::release_lock(uint64_t id) {
  Guard guard(mutex_);
  if (!held_locks_.contains(id)) {
    throw Failure(FENCEVOL_ERROR_INVALID_ARGUMENT, "the handle has no lock " + std::to_string(id));
  }
  marker_.remove_lock(id);
  guard.unlock();
  run_request({.command = nbd::command_unlock, .offset = id});
}

void DiskConnection::check_locks() {
  Guard guard(mutex_);
  if (!is_receiving_) {
    receive_input(guard, {});
  }
  check_promise(guard);
  if (failure_) {
    throw Failure(*failure_);
  }
}

bool DiskConnection::send_request(Guard& guard, const nbd::RequestHeader& header, ByteView payload,
                                  TimePoint deadline) {
  check_promise(guard);
  if (failure_) {
    throw Failure(*failure_);
  }
  const bool is_sent = send_parts(guard, get_wire_bytes(header), payload, deadline);
  return is_sent || failure_;
}

// Only short requests have a deadline, and a writable socket takes those whole.
bool DiskConnection::send_parts(Guard& guard, ByteView header, ByteView payload,
                                TimePoint deadline) {
  while (is_sending_) {
    const Duration remaining = deadline - read_clock();
    if (remaining <= 0ns) {
      return false;
    }
    send_finished_.wait_for(guard, std::min(remaining, max_condition_wait));
  }
  // A failure may have interrupted a payload, which the host would complete with these bytes.
  if (failure_) {
    return false;
  }
  is_sending_ = true;
  const Bytes withdrawals = pending_withdrawals_;
  guard.unlock();
  bool has_space = true;
  bool is_sent = false;
  try {
    has_space = deadline == no_deadline || socket_.wait_for_events(POLLOUT, deadline);
    is_sent = has_space && socket_.send_bytes({withdrawals, header, payload});
  } catch (const std::exception&) {
    is_sent = false;
  }
  guard.lock();
  is_sending_ = false;
  send_finished_.notify_all();
  if (is_sent) {
    pending_withdrawals_.erase(pending_withdrawals_.begin(),
                               pending_withdrawals_.begin() + std::ssize(withdrawals));
  } else if (has_space) {
    record_failure({FENCEVOL_ERROR_CONNECTION,
                    "cannot send to the host; it has stopped, crashed or been fenced"});
  }
  return is_sent;
}

template <class Predicate>
bool DiskConnection::wait_until(Guard& guard, TimePoint deadline, Predicate is_satisfied) {
  while (!is_satisfied()) {
    if (failure_) {
      throw Failure(*failure_);
    }
    const Duration remaining = deadline - read_clock();
    if (remaining <= 0ns) {
      return false;
    }
    if (is_receiving_) {
      input_handled_.wait_for(guard, std::min(remaining, max_condition_wait));
    } else {
      receive_input(guard, deadline);
    }
  }
  return true;
}

bool DiskConnection::receive_input(Guard& guard, TimePoint deadline) {
  if (failure_) {
    return false;
  }
  is_receiving_ = true;
  size_t size = 0;
  std::optional<Failure> failure;
  guard.unlock();
  try {
    if (deadline == TimePoint{} || socket_.wait_for_events(POLLIN, deadline)) {
      size = socket_.receive_available(replies_.reserve_input());
    }
    guard.lock();
    detect_pause();
    replies_.commit_input(size);
    while (const std::optional<Chunk> chunk = replies_.take_chunk()) {
      handle_chunk(chunk->header, chunk->data);
    }
  } catch (const Failure& error) {
    failure = error;
  } catch (const std::exception& error) {
    failure.emplace(FENCEVOL_ERROR_CONNECTION, error.what());
  }
  if (!guard.owns_lock()) {
    guard.lock();
  }
  if (failure) {
    record_failure(*failure);
  }
  is_receiving_ = false;
  input_handled_.notify_all();
  return size > 0;
}

// After this process was paused, newer promises wait in the socket. They show that the locks were
// held throughout.
void DiskConnection::check_promise(Guard& guard) {
  while (!failure_ && !held_locks_.empty() && read_clock() >= promise_end_) {
    detect_pause();
    const TimePoint now = read_clock();
    if (now - promise_end_ > backlog_timeout && backlog_deadline_ <= promise_end_) {
      backlog_deadline_ = now + backlog_timeout;
    }
    const bool awaits_backlog = now < backlog_deadline_;
    const TimePoint deadline = awaits_backlog ? now + receiver_timeout : TimePoint{};
    const bool has_progress = is_receiving_ ? input_handled_.wait_for(guard, receiver_timeout) ==
                                                  std::cv_status::no_timeout
                                            : receive_input(guard, deadline);
    detect_pause();
    if (!has_progress && now >= backlog_deadline_ && !held_locks_.empty() &&
        read_clock() >= promise_end_) {
      record_failure({FENCEVOL_ERROR_CONNECTION,
                      "the host did not renew its promise; it is paused or has no lease"});
    }
  }
}

void DiskConnection::handle_chunk(const nbd::ChunkHeader& header, ByteView data) {
  if (header.type == nbd::chunk_promise) {
    extend_promise(consume_structure<nbd::Big64>(data));
  } else if (const auto found = calls_.find(header.cookie); found != calls_.end()) {
    Call& call = *found->second;
    handle_reply_chunk(call, header.type, data);
    call.is_done = (header.flags & nbd::chunk_flag_done) != 0;
  }
}

void DiskConnection::handle_reply_chunk(Call& call, uint16_t type, ByteView data) {
  if (type == nbd::chunk_result) {
    call.value = consume_structure<nbd::Big64>(data);
    if (call.header.command == nbd::command_lock) {
      extend_promise(call.value);
    } else if (call.header.command == nbd::command_unlock) {
      held_locks_.erase(call.header.offset);
    }
  } else if (type == nbd::chunk_offset_data) {
    const uint64_t offset = consume_structure<nbd::Big64>(data) - call.header.offset;
    require_valid_reply(offset <= call.output.size() && data.size() <= call.output.size() - offset,
                        "offset");
    copy_bytes(data, call.output.subspan(offset).data());
  } else if (type == nbd::chunk_error) {
    const fencevol_status status = convert_error(consume_structure<nbd::ErrorChunk>(data).error);
    call.failure.emplace(status, std::string(data.begin(), data.end()));
    if (status == FENCEVOL_ERROR_STALE) {
      record_failure(*call.failure);
    }
  } else {
    require_valid_reply(type == nbd::chunk_none, "chunk type");
  }
}

void DiskConnection::extend_promise(uint64_t nanoseconds) {
  promise_end_ = std::max(promise_end_, TimePoint(Duration(nanoseconds)));
}

// The socket stays open, so a host that resumes keeps the locks until the handle is closed.
void DiskConnection::record_failure(const Failure& failure) {
  if (failure_) {
    return;
  }
  failure_ = held_locks_.empty() ? failure
                                 : Failure(FENCEVOL_ERROR_LOCK_LOST,
                                           std::string("the lock is lost: ") + failure.what());
  socket_.interrupt();
  input_handled_.notify_all();
}

// The host withholds promises behind an unread reply, so a current one follows that reply. Without
// a pause no reply stays unread, and the end of the promise is a loss at once.
void DiskConnection::detect_pause() {
  if (!watch_thread_.joinable()) {
    return;
  }
  const TimePoint now = read_clock();
  const Duration gap = now - std::exchange(last_run_time_, now);
  // Without a call, only the promises of a long pause can fill the socket.
  if (gap > (calls_.empty() ? backlog_timeout : max_run_gap) && !held_locks_.empty() &&
      now + watch_interval >= promise_end_) {
    backlog_deadline_ = now + backlog_timeout;
  }
}

// The thread blocks every signal, so that it takes none from the application.
void DiskConnection::start_watch_thread() {
  if (watch_thread_.joinable()) {
    return;
  }
  struct SignalBlock {
    SignalBlock() {
      sigset_t all_signals;
      sigfillset(&all_signals);
      pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    }
    ~SignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); }
    sigset_t previous_mask{};
  } const block;
  last_run_time_ = read_clock();
  watch_thread_ = std::thread([this] { watch_locks(); });
}

// Waits for the close of the socket, not for input, so replies do not wake this thread.
void DiskConnection::watch_locks() {
  Guard guard(mutex_);
  try {
    while (!failure_) {
      const TimePoint deadline =
          std::min(read_clock() + watch_interval, held_locks_.empty() ? no_deadline : promise_end_);
      guard.unlock();
      const bool is_closed = socket_.wait_for_events(POLLRDHUP, deadline);
      guard.lock();
      detect_pause();
      if (is_closed) {
        // The remaining replies come first; the end of the input then fails the connection.
        wait_until(guard, no_deadline, [this] { return failure_.has_value(); });
      } else if (!is_receiving_) {
        receive_input(guard, {});
      }
      if (!pending_withdrawals_.empty() && !failure_) {
        send_parts(guard, {}, {}, read_clock());
      }
      check_promise(guard);
    }
  } catch (const std::exception& error) {
    if (!guard.owns_lock()) {
      guard.lock();
    }
    record_failure({FENCEVOL_ERROR_CONNECTION, error.what()});
  }
}

}  // namespace fencevol::client
