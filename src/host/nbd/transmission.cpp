#include "host/nbd/transmission.h"

#include <algorithm>

#include "base/counters.h"
#include "host/nbd/reply.h"

namespace fencevol::nbd {
namespace {

// The memory charged for a deferred query.
constexpr size_t request_overhead = 256;
static_assert(sizeof(Request) + 64 <= request_overhead);
// Even if the host's reserve is taken, this many can be deferred. QEMU has 16 requests in flight.
constexpr size_t min_deferred_query_count = 20;
// Once the output has not drained for this long, requests pass the queries that wait for it.
constexpr Duration output_stall_timeout = 10ms;

// Reads, writes and flushes are cheap, so this many share one step of the WorkScheduler.
constexpr uint32_t requests_per_step = 32;

constexpr Duration protected_write_poll_interval = 1ms;

bool has_buffer(uint16_t command) {
  return command == command_read || command == command_write;
}

std::optional<RequestKind> get_request_kind(uint16_t command) {
  switch (command) {
    case command_read:
      return RequestKind::read;
    case command_write:
      return RequestKind::write;
    case command_trim:
    case command_write_zeroes:
      return RequestKind::zero;
    case command_flush:
      return RequestKind::flush;
    default:
      return std::nullopt;
  }
}

bool is_query(uint16_t command) {
  return command == command_read || command == command_block_status;
}

bool modifies_disk(uint16_t command) {
  return command == command_write || command == command_trim || command == command_write_zeroes;
}

bool is_atomic_command(uint16_t command) {
  return command == command_compare_and_write || command == command_set_bit ||
         command == command_clear_bit;
}

}  // namespace

Transmission::Transmission(EventLoop& loop, ConnectionControl& control, ClientSocket& socket,
                           RequestPools& pools, LockTokenTable& lock_tokens,
                           TrafficRecorder& recorder, const Limits& limits,
                           NegotiatedFeatures features, DiskHandle* disk)
    : loop_(loop),
      control_(control),
      socket_(socket),
      pools_(pools),
      recorder_(recorder),
      limits_(limits),
      features_(features),
      submission_timer_(loop.create_timer([this] { on_submission_timer(); })),
      modification_timer_(loop.create_timer([this] {
        control_.schedule_progress();
        for (Callback<>& waiter : std::exchange(modification_waiters_, {})) {
          waiter();
        }
      })),
      stall_timer_(loop.create_timer([this] {
        is_output_stalled_ = true;
        control_.schedule_progress();
      })) {
  set_disk(disk);
  if (features.has_application_commands) {
    applications_ = std::make_unique<ApplicationSession>(loop, control, socket, lock_tokens,
                                                         recorder, limits, disk);
  }
}

void Transmission::set_disk(DiskHandle* disk) {
  disk_ = disk;
  if (disk != nullptr) {
    disk->set_admission_handler([this] { control_.schedule_progress(); });
    disk->set_wait_cancellation([this] {
      return is_stopped_ || !submission_waiters_.empty() || !barrier_tasks_.is_empty();
    });
    disk->set_submission_barrier(
        [this](bool is_same_disk, Callback<> done) { run_barrier(is_same_disk, std::move(done)); });
  }
}

size_t Transmission::consume_input(ByteView data) {
  ByteView input = data;
  is_blocked_ = false;
  step_request_count_ = requests_per_step;
  if (data.empty() && consumed_size_ < rejected_input_end_) {
    rejected_input_end_ = std::min(rejected_input_end_, find_input_end());
  }
  consumed_size_ += data.size();
  abort_if_reply_is_incomplete();
  cancel_abandoned_zeroing();
  continue_deferred_queries();
  while (current_request_ ? continue_request(input) : start_request(input)) {
  }
  consumed_size_ -= input.size();
  // A waiter can close any connection, so it runs from the event loop.
  if (!submission_waiters_.empty() && !has_unsubmitted_modification()) {
    submission_timer_->start(0s);
  }
  if (!modification_waiters_.empty() && !has_running_write_or_atomic()) {
    modification_timer_->start(0s);
  }
  return data.size() - input.size();
}

// The held replies cannot follow the incomplete one (P6).
void Transmission::abort_if_reply_is_incomplete() {
  if (!socket_.is_output_exclusive() || exclusive_read_ || is_aborted_) {
    return;
  }
  if (disk_ != nullptr && (socket_.get_held_bytes() != 0 || has_running_modification())) {
    disk_->record_dropped_reply();
  }
  abort_requests();
}

// A few bytes of requests can take minutes, for which the disk's next open would wait.
void Transmission::cancel_abandoned_zeroing() {
  const auto is_large_zeroing = [](const Request& request) {
    return get_request_kind(request.command) == RequestKind::zero &&
           request.total_length > extent_size;
  };
  if (is_aborted_ && !has_received_disconnect_ && disk_ != nullptr &&
      std::ranges::any_of(requests_, is_large_zeroing)) {
    disk_->cancel_modifications();
  }
}

void Transmission::on_output_sent() {
  has_queued_modification_reply_ &= socket_.get_held_bytes() != 0;
  if (rejected_input_end_ != 0 && consumed_size_ >= rejected_input_end_ &&
      !has_queued_modification_reply_ && !has_running_modification(rejected_input_end_)) {
    rejected_input_end_ = 0;  // All errors are sent.
  }
  if (!deferred_queries_.empty()) {
    control_.schedule_progress();
  }
  if (was_ever_blocked_) {
    is_output_stalled_ = false;
    stall_timer_->cancel();
  }
}

void Transmission::stop_requests() {
  is_stopped_ = true;
  if (applications_) {
    applications_->stop_requests();
  }
  if (disk_ == nullptr) {
    finish_fence();
  }
}

Task<> Transmission::drain_lock_tokens() {
  if (applications_) {
    co_await applications_->drain_lock_tokens();
  }
}

void Transmission::abort_requests() {
  stop_requests();
  is_aborted_ = true;
  while (!deferred_queries_.empty()) {
    deferred_queries_.front()->needs_reply = false;
    drop_unstarted_part(deferred_queries_.front());
  }
  if (!current_request_) {
    return;
  }
  increment_counter<"nbd.partial_request_aborted">();
  const RequestIterator request = *std::exchange(current_request_, std::nullopt);
  request->length = 0;
  request->needs_flush = false;
  request->needs_reply = false;
  if (receiving_operation_) {
    finish_operation(*std::exchange(receiving_operation_, std::nullopt), {});
  } else {
    finish_request_if_complete(request);
  }
}

void Transmission::fail_requests() {
  disk_ = nullptr;
  for (Request& request : requests_) {
    request.awaits_fence = modifies_disk(request.command);
  }
  barrier_tasks_.cancel_all();
  submission_waiters_.clear();
  modification_waiters_.clear();
  submission_timer_->cancel();
  if (applications_) {
    applications_->fail_requests();
  }
  for (auto next = operations_.begin(); next != operations_.end();) {
    const auto operation = next++;
    if (operation != receiving_operation_) {
      increment_counter<"nbd.operation_failed_by_fencing">();
      finish_operation(operation, make_stale_error());
    }
  }
}

// A connection that stops first leaves them unanswered.
void Transmission::finish_fence() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    if (const auto request = next++; request->awaits_fence) {
      request->awaits_fence = is_stopped_;
      finish_request_if_complete(request);
    }
  }
  if (applications_) {
    applications_->finish_fence();
  }
}

bool Transmission::has_unanswered_modification() const {
  return (has_queued_modification_reply_ &&
          (socket_.has_queued_output() || socket_.get_held_bytes() != 0)) ||
         has_running_modification() || has_unrelayed_reply();
}

// Unread input counts whatever its commands are.
bool Transmission::has_unanswered_protected_write() const {
  const uint64_t input_end = std::max(protected_input_end_, rejected_input_end_);
  return (consumed_size_ < input_end && socket_.has_unread_input()) ||
         has_running_modification(input_end) ||
         (rejected_input_end_ != 0 && has_queued_modification_reply_);
}

bool Transmission::has_unrelayed_reply() const {
  return has_received_modification_ && disk_ != nullptr && disk_->is_shared() &&
         socket_.has_unread_output();
}

bool Transmission::has_running_modification(uint64_t input_end) const {
  return std::ranges::any_of(requests_, [input_end](const Request& request) {
    return modifies_disk(request.command) && request.input_position < input_end;
  });
}

bool Transmission::has_running_write_or_atomic(uint64_t input_end) const {
  return has_running_modification(input_end) ||
         (applications_ && applications_->has_running_atomic(input_end));
}

bool Transmission::start_request(ByteView& input) {
  if (is_stopped_) {
    return false;
  }
  if (requests_.size() >= max_request_count_ || !submission_waiters_.empty() ||
      (has_unfinished_query() && !may_pass_queries()) || !can_charge_request() ||
      control_.is_token_suspended() || control_.is_waiting_for_slice()) {
    return block_input();
  }
  if (input.size() < sizeof(RequestHeader)) {
    return false;
  }
  const auto header = load_structure<RequestHeader>(input);
  // N3: the close timeout would drop the replies of deferred queries. No input follows a DISC, so
  // its wait blocks no sender.
  if (header.command == command_disconnect && has_unfinished_query()) {
    return block_input();
  }
  const TimePoint start_time = recorder_.get_time();
  if (!try_schedule_request(header.command, start_time)) {
    return block_input();
  }
  if (applications_ && header.magic == request_magic && is_application_command(header.command)) {
    return start_application_request(header, input);
  }
  is_throttled_ = !try_admit_request(header);
  if (is_throttled_) {
    return block_input();
  }
  const uint64_t input_position = consumed_size_ - input.size();
  input = input.subspan(sizeof(header));
  if (header.magic != request_magic || header.command == command_disconnect) {
    if (header.magic != request_magic) {
      control_.log_client_error(
          {ErrorCode::protocol_violation, fmt::format("request magic is {:#x}; expected {:#x}",
                                                      header.magic.value(), request_magic)});
    }
    has_received_disconnect_ = true;
    control_.start_close();
    return false;
  }

  const bool is_modification = modifies_disk(header.command);
  const bool has_fua = features_.is_write_through || (header.flags & command_flag_fua) != 0;
  has_received_modification_ |= is_modification;
  // QEMU derives a cookie from an address, or since release 8.1 from a request slot. libnbd counts.
  has_qemu_cookie_ |= header.cookie > UINT32_MAX || header.cookie < min_unused_cookie_;
  min_unused_cookie_ = header.cookie + 1;
  Status status = check_request(header, input_position);
  if (status && header.command == command_read && try_read_at_once(header)) {
    recorder_.record_request(RequestKind::read, header.length, start_time, false);
    return true;
  }
  const bool is_written =
      status && header.command == command_write && try_write_at_once(header, input);
  if (is_written && !has_fua) {
    ++acknowledged_count_;
    has_queued_modification_reply_ = true;
    send_success_reply(socket_, header.cookie);
    recorder_.record_request(RequestKind::write, header.length, start_time, false);
    return true;
  }

  const auto request = pools_.requests.acquire_node(requests_);
  request->cookie = header.cookie;
  request->offset = header.offset;
  request->length = is_written ? 0 : header.length.value();
  request->total_length = header.length;
  request->input_position = input_position;
  request->start_time = start_time;
  request->command = header.command;
  request->flags = header.flags;
  request->needs_flush = header.command == command_flush || (is_modification && has_fua);
  if (!status) {
    request->error = std::move(status.error());
  }
  if (request->length == 0) {
    finish_request_if_complete(request);
  } else {
    current_request_ = request;
  }
  return true;
}

bool Transmission::try_schedule_request(uint16_t command, TimePoint now) {
  const bool is_cheap =
      has_buffer(command) || command == command_flush || command == command_disconnect;
  if (!is_cheap || step_request_count_ == requests_per_step) {
    if (!control_.try_start_step(now)) {
      return false;
    }
    step_request_count_ = 0;
  }
  ++step_request_count_;
  return true;
}

// A request that is too long fails, and must not leave a debt.
bool Transmission::try_admit_request(const RequestHeader& header) {
  if (disk_ == nullptr || (header.command != command_read && !modifies_disk(header.command))) {
    return true;
  }
  const bool has_data = has_buffer(header.command) && header.length <= max_payload_size;
  return disk_->try_admit_request(has_data ? header.length.value() : 0);
}

Status Transmission::check_request(const RequestHeader& header, uint64_t input_position) {
  if (disk_ == nullptr) {
    return make_stale_error();
  }
  Status status = validate_request(header, features_);
  return status && modifies_disk(header.command) ? check_write_permission(input_position)
                                                 : std::move(status);
}

Status Transmission::check_write_permission(uint64_t input_position) {
  if (features_.is_read_only) {
    return make_error(ErrorCode::unauthenticated, "the export is read-only");
  }
  return input_position < rejected_input_end_ ? tl::unexpected(rejection_)
                                              : control_.check_lock_protection();
}

bool Transmission::try_read_at_once(const RequestHeader& header) {
  if (has_unfinished_query() || header.length > get_operation_length_limit(socket_) ||
      socket_.has_output_backlog() || !socket_.can_charge(header.length)) {
    return false;
  }
  const std::span<const ByteView> data = disk_->try_read(header.offset, header.length);
  if (data.empty()) {
    return false;
  }
  if (features_.has_structured_replies) {
    send_data_chunk(socket_, header.cookie, header.offset, data, true);
  } else {
    send_success_reply(socket_, header.cookie, data);
  }
  query_memory_ = get_operation_memory();
  return true;
}

// A write may extend beyond the disk, to the end of its last sector.
bool Transmission::try_write_at_once(const RequestHeader& header, ByteView& input) {
  if (input.size() < header.length || header.offset + header.length > features_.disk_size ||
      !disk_->try_write(header.offset, input.first(header.length))) {
    return false;
  }
  input = input.subspan(header.length);
  return true;
}

bool Transmission::start_application_request(const RequestHeader& header, ByteView& input) {
  const size_t length = header.length;
  if (length > max_application_payload_size) {
    control_.log_client_error(
        {ErrorCode::protocol_violation,
         fmt::format("command {:#x} has length {}; the maximum is {}", header.command.value(),
                     length, max_application_payload_size)});
    control_.start_close();
    return false;
  }
  if (has_unfinished_query() || !applications_->can_start_request(length)) {
    return block_input();
  }
  if (input.size() < sizeof(header) + length) {
    return false;
  }
  is_throttled_ =
      is_atomic_command(header.command) && disk_ != nullptr &&
      !disk_->try_admit_request(header.command == command_compare_and_write ? length / 2 : 1);
  if (is_throttled_) {
    return block_input();
  }
  const uint64_t input_position = consumed_size_ - input.size();
  applications_->start_request(header, input.subspan(sizeof(header), length), input_position,
                               check_write_permission(input_position));
  input = input.subspan(sizeof(header) + length);
  return true;
}

bool Transmission::continue_request(ByteView& input) {
  if (receiving_operation_) {
    return receive_payload(input);
  }
  const RequestIterator request = *current_request_;
  if (request->error) {
    return skip_failed_request(input);
  }
  if ((!is_query(request->command) || deferred_queries_.empty()) && try_start_operation(request)) {
    return true;
  }
  if (!is_query(request->command) || !may_pass_queries()) {
    return block_input();
  }
  increment_counter<"nbd.query_deferred">();
  socket_.charge_memory(request_overhead);
  deferred_queries_.push_back(request);
  current_request_.reset();
  return true;
}

void Transmission::continue_deferred_queries() {
  while (!deferred_queries_.empty()) {
    const RequestIterator request = deferred_queries_.front();
    if (request->error) {
      drop_unstarted_part(request);
    } else if (!try_start_operation(request)) {
      return;
    }
  }
}

size_t Transmission::get_operation_memory() const {
  return socket_.get_memory_usage() - deferred_queries_.size() * request_overhead -
         socket_.get_held_bytes();
}

// The replies of queries can take all memory of the connection, so the requests that pass them
// have an allowance of their own.
bool Transmission::can_charge_request() {
  if (socket_.can_charge(operation_overhead)) {
    return true;
  }
  query_memory_ = std::min(query_memory_, get_operation_memory());
  const size_t request_count = socket_.exceeds_reserve_memory(operation_overhead)
                                   ? min_deferred_query_count
                                   : limits_.max_requests_per_connection;
  return may_pass_queries() && query_memory_ != 0 &&
         socket_.get_memory_usage() < query_memory_ + request_count * request_overhead;
}

OperationKind Transmission::get_operation_kind(const Request& request) const {
  if (request.command != command_block_status) {
    return has_buffer(request.command) ? OperationKind::transfer : OperationKind::zeroing;
  }
  return features_.contexts[request.context_index].older_name ? OperationKind::bitmap_query
                                                              : OperationKind::allocation_query;
}

bool Transmission::try_start_operation(RequestIterator request) {
  const bool is_read = request->command == command_read;
  const bool is_exclusive_output = exclusive_read_ || socket_.is_output_exclusive();
  if (is_read &&
      (socket_.has_output_backlog() || (is_exclusive_output && exclusive_read_ != request))) {
    return false;
  }
  const OperationKind kind = get_operation_kind(*request);
  OperationPlan plan = plan_operation(socket_, kind, request->offset, request->length, false);
  const bool is_exclusive = is_read && !features_.has_structured_replies &&
                            (plan.length < request->length || exclusive_read_);
  // The memory that no running operation holds may be released only after this one: that of
  // application requests, of deferred queries, and of stalled output.
  const bool is_chargeable = socket_.can_charge(plan.memory);
  if (has_running_operation() && (is_exclusive || !is_chargeable)) {
    return false;
  }
  if (!is_chargeable && socket_.has_queued_output()) {
    if (is_query(request->command) || !is_output_stalled_) {
      return false;
    }
    plan = plan_operation(socket_, kind, request->offset, request->length, /*is_minimal=*/true);
  }
  // The step in which a request has started covers only its transfers, or its first operation.
  const bool is_continued = request->context_index != 0 || request->length != request->total_length;
  if ((current_request_ != request || (is_continued && kind != OperationKind::transfer)) &&
      !try_schedule_request(request->command, recorder_.get_time())) {
    return false;
  }
  if (is_exclusive) {
    exclusive_read_ = request;
  }

  const auto operation = create_operation(request, plan.length, plan.memory);
  if (is_query(request->command)) {
    query_memory_ = get_operation_memory();
  }
  // Each context of a block status request starts at the request's offset.
  if (request->command != command_block_status) {
    request->offset += plan.length;
    request->length -= plan.length;
  } else if (++request->context_index == features_.contexts.size()) {
    request->length = 0;
  }
  if (has_buffer(request->command)) {
    operation->buffer = pools_.buffers.acquire_buffer(plan.length);
  }
  if (request->command == command_write) {
    receiving_operation_ = operation;
    received_length_ = 0;
  } else {
    submit_operation(operation);
  }
  return true;
}

void Transmission::end_submission(RequestIterator request) {
  if (current_request_ == request) {
    current_request_.reset();
  } else {
    deferred_queries_.pop_front();
    socket_.release_memory(request_overhead);
  }
}

void Transmission::drop_unstarted_part(RequestIterator request) {
  request->length = 0;
  end_submission(request);
  finish_request_if_complete(request);
}

bool Transmission::receive_payload(ByteView& input) {
  const OperationIterator operation = *receiving_operation_;
  const size_t length = std::min<size_t>(input.size(), operation->length - received_length_);
  std::copy_n(input.data(), length, operation->buffer.get_bytes().data() + received_length_);
  input = input.subspan(length);
  received_length_ += length;
  if (received_length_ < operation->length) {
    return false;
  }
  receiving_operation_.reset();
  submit_operation(operation);
  return true;
}

bool Transmission::skip_failed_request(ByteView& input) {
  const RequestIterator request = *current_request_;
  if (request->command == command_write) {
    const size_t length = std::min<size_t>(input.size(), request->length);
    input = input.subspan(length);
    request->length -= length;
    if (request->length > 0) {
      return false;
    }
  }
  drop_unstarted_part(request);
  return true;
}

bool Transmission::block_input() {
  is_blocked_ = true;
  was_ever_blocked_ = true;
  if (!is_output_stalled_ && socket_.has_queued_output()) {
    stall_timer_->start_unless_pending(output_stall_timeout);
  }
  return false;
}

bool Transmission::has_unsubmitted_modification() const {
  return current_request_ && modifies_disk((*current_request_)->command) &&
         (receiving_operation_ || !(*current_request_)->error);
}

void Transmission::run_barrier(bool is_same_disk, Callback<> done) {
  // A killed command of the lock's holder closes its socket only after its memory is freed.
  if (!is_stopped_ && (was_ever_blocked_ || socket_.has_unread_input() ||
                       (!is_same_disk && has_running_write_or_atomic()))) {
    control_.close_if_client_killed();
  }
  if (is_stopped_ || (consumed_size_ >= protected_input_end_ &&
                      !has_running_write_or_atomic(protected_input_end_))) {
    finish_barrier(is_same_disk, std::move(done));
    return;
  }
  increment_counter<"nbd.release_waited_for_protected_writes">();
  barrier_tasks_.spawn(wait_for_protected_writes(protected_input_end_),
                       [this, is_same_disk, done = std::move(done)](std::monostate) mutable {
                         control_.schedule_progress();
                         finish_barrier(is_same_disk, std::move(done));
                       });
}

void Transmission::reject_writes(uint64_t input_end, Error error) {
  if (input_end > std::max(consumed_size_, rejected_input_end_)) {
    rejected_input_end_ = input_end;
    rejection_ = std::move(error);
    control_.schedule_progress();
  }
}

// Only the wait for the cluster is unlimited, because other hosts wait for the release.
Task<std::monostate> Transmission::wait_for_protected_writes(uint64_t input_end) {
  TimePoint deadline = loop_.get_time() + limits_.submission_timeout;
  while (!is_stopped_ && consumed_size_ < input_end && rejected_input_end_ < input_end) {
    if (!is_throttled_ && has_running_operation()) {
      deadline = std::max(deadline, loop_.get_time() + limits_.submission_timeout / 2);
    }
    if (loop_.get_time() >= deadline) {
      increment_counter<"nbd.protected_write_timeout">();
      reject_writes(input_end, {ErrorCode::timeout,
                                fmt::format("the request was sent under a lock, whose release has "
                                            "waited {} ms for its start; wait for the replies of "
                                            "all writes before the unlock or close",
                                            limits_.submission_timeout / 1ms)});
    }
    co_await sleep_for(loop_, protected_write_poll_interval);
    input_end = std::min(input_end, find_input_end());
  }
  if (!is_stopped_) {
    co_await await_callback([this](auto done) { wait_for_submission(std::move(done)); });
  }
  // The payload of a failed request may never arrive.
  const auto get_awaited_end = [&] {
    const bool is_skipping =
        current_request_ && (*current_request_)->error && (*current_request_)->operation_count == 0;
    return is_skipping ? std::min(input_end, (*current_request_)->input_position) : input_end;
  };
  while (!is_stopped_ && has_running_write_or_atomic(get_awaited_end())) {
    co_await sleep_for(loop_, protected_write_poll_interval);
  }
  co_return {};
}

void Transmission::finish_barrier(bool is_same_disk, Callback<> done) {
  // The protocol requires that the requests before a DISC are executed, even without their replies.
  if (is_aborted_ && !has_received_disconnect_ && has_running_modification()) {
    disk_->cancel_modifications();
  }
  if (is_same_disk) {
    wait_for_submission(std::move(done));
  } else if (is_stopped_ && has_running_write_or_atomic()) {
    increment_counter<"nbd.release_waited_for_other_disk">();
    modification_waiters_.push_back(std::move(done));
  } else {
    done();
  }
}

void Transmission::wait_for_submission(Callback<> done) {
  if (!has_unsubmitted_modification()) {
    done();
    return;
  }
  increment_counter<"nbd.release_waited_for_submission">();
  if (submission_waiters_.empty()) {
    start_submission_timeout();
  }
  submission_waiters_.push_back(std::move(done));
}

uint32_t Transmission::get_remaining_length() const {
  return (*current_request_)->length +
         (receiving_operation_ ? (*receiving_operation_)->length - received_length_ : 0);
}

void Transmission::start_submission_timeout() {
  unsubmitted_length_ = get_remaining_length();
  unsent_length_ = socket_.get_queued_bytes();
  operation_count_at_timer_start_ = operations_.size();
  submission_timer_->start(limits_.submission_timeout);
}

// A running operation may wait for the cluster without limit; only a stalled client is timed out.
void Transmission::on_submission_timer() {
  if (has_unsubmitted_modification()) {
    // Unsent replies can hold the memory that the request needs.
    // Operations that have ended since may have queued as many bytes as the client has taken.
    const bool has_taken_replies =
        socket_.get_queued_bytes() != unsent_length_ ||
        (unsent_length_ != 0 && operations_.size() != operation_count_at_timer_start_);
    if (has_running_operation() || has_taken_replies ||
        get_remaining_length() != unsubmitted_length_) {
      control_.schedule_progress();
      start_submission_timeout();
      return;
    }
    increment_counter<"nbd.submission_timeout">();
    fail_current_request(
        {ErrorCode::timeout,
         fmt::format("the request made no progress for {} ms while a lock's release waited for it",
                     limits_.submission_timeout / 1ms)});
  }
  control_.schedule_progress();
  for (Callback<>& waiter : std::exchange(submission_waiters_, {})) {
    waiter();
  }
}

// The remainder of its payload is skipped.
void Transmission::fail_current_request(Error error) {
  Request& request = **current_request_;
  request.error = std::move(error);
  request.length = get_remaining_length();
  if (receiving_operation_) {
    finish_operation(*std::exchange(receiving_operation_, std::nullopt), {});
  }
}

OperationIterator Transmission::create_operation(RequestIterator request, uint32_t length,
                                                 size_t memory) {
  const auto operation = pools_.operations.acquire_node(operations_);
  operation->request = request;
  operation->offset = request->offset;
  operation->length = length;
  operation->charged_memory = memory;
  socket_.charge_memory(memory);
  ++request->operation_count;
  return operation;
}

// The operation, and with it the request, may finish inside this call.
void Transmission::submit_operation(OperationIterator operation) {
  const Request& request = *operation->request;
  if (request.length == 0) {
    end_submission(operation->request);
  }
  if (disk_ == nullptr) {
    finish_operation(operation, make_stale_error());
    return;
  }
  const uint64_t offset = operation->offset;
  // validate_request() accepts a modification that reaches to the end of the last sector.
  const uint32_t length = std::min<uint64_t>(operation->length, features_.disk_size - offset);
  const auto finish = [this, operation](Status status) {
    finish_operation(operation, std::move(status));
  };
  switch (request.command) {
    case command_read:
      disk_->read(offset, operation->buffer.get_bytes().first(length),
                  [this, operation](Status status) { finish_read(operation, std::move(status)); });
      break;
    case command_write:
      if (const ByteView data = operation->buffer.get_bytes().first(operation->length);
          std::ranges::all_of(data.subspan(length), [](uint8_t byte) { return byte == 0; })) {
        disk_->write(offset, data.first(length), finish);
      } else {
        finish(validate_range(offset, data.size(), features_.disk_size, ErrorCode::no_space));
      }
      break;
    case command_block_status:
      start_block_status(operation, request.context_index - 1);
      break;
    case command_trim:
      disk_->trim(offset, length, finish);
      break;
    default:
      disk_->zero(offset, length, (request.flags & command_flag_no_hole) == 0, finish);
  }
}

void Transmission::submit_flush(RequestIterator request) {
  request->needs_flush = false;
  request->flushed_count = acknowledged_count_;
  const auto operation = create_operation(request, 0, operation_overhead);
  disk_->flush(
      [this, operation](Status status) { finish_operation(operation, std::move(status)); });
}

void Transmission::finish_read(OperationIterator operation, Status status) {
  Request& request = *operation->request;
  if (status && !request.error && request.needs_reply) {
    const std::array<ByteView, 1> data{operation->buffer.get_bytes().first(operation->length)};
    const bool is_last = request.length == 0 && request.operation_count == 1;
    if (features_.has_structured_replies) {
      send_data_chunk(socket_, request.cookie, operation->offset, data, is_last);
    } else if (socket_.is_output_exclusive()) {
      socket_.send_exclusive_bytes(data);
    } else {
      send_success_reply(socket_, request.cookie, data);
      if (exclusive_read_) {
        socket_.start_exclusive_output();
      }
    }
    request.needs_reply = !is_last;
  }
  finish_operation(operation, std::move(status));
}

void Transmission::start_block_status(OperationIterator operation, size_t context_index) {
  auto done = [this, operation, context_index](Result<std::vector<AllocationRun>> runs) {
    finish_block_status(operation, context_index, std::move(runs));
  };
  if (const MetaContext& context = features_.contexts[context_index]; context.older_name) {
    disk_->get_changed_ranges(*context.older_name, operation->offset, operation->length, done);
  } else {
    disk_->get_allocation(operation->offset, operation->length, done);
  }
}

void Transmission::finish_block_status(OperationIterator operation, size_t context_index,
                                       Result<std::vector<AllocationRun>> runs) {
  if (!runs) {
    finish_operation(operation, forward_error(runs));
    return;
  }
  Request& request = *operation->request;
  if (!request.error && request.needs_reply) {
    const bool is_last = request.length == 0 && request.operation_count == 1;
    send_status_chunk(socket_, request.cookie, features_.contexts, context_index, *runs,
                      (request.flags & command_flag_req_one) != 0, is_last);
    request.needs_reply = !is_last;
  }
  finish_operation(operation, {});
}

void Transmission::finish_operation(OperationIterator operation, Status status) {
  const RequestIterator request = operation->request;
  if (!status && !request->error) {
    request->error = std::move(status.error());
  }
  --request->operation_count;
  socket_.release_memory(operation->charged_memory);
  if (operation->buffer.data) {
    pools_.buffers.release_buffer(std::move(operation->buffer));
  }
  pools_.operations.release_node(operations_, operation);
  if (is_blocked_ || is_stopped_ || !deferred_queries_.empty()) {
    control_.schedule_progress();
  }
  finish_request_if_complete(request);
}

void Transmission::finish_request_if_complete(RequestIterator request) {
  if (request->length > 0 || request->operation_count > 0 ||
      (request->awaits_fence && !is_stopped_)) {
    return;
  }
  if (request->needs_flush && !request->error) {
    submit_flush(request);
    return;
  }
  const bool has_sent_header = exclusive_read_ == request && socket_.is_output_exclusive();
  if (exclusive_read_ == request) {
    exclusive_read_.reset();
    if (!request->error && !request->needs_reply) {
      socket_.finish_exclusive_output();
    }
  }
  if (request->error) {
    control_.log_client_error(*request->error);
  } else if (request->flushed_count) {
    flushed_count_ = std::max(flushed_count_, *request->flushed_count);
  } else if (modifies_disk(request->command)) {
    ++acknowledged_count_;
  }
  // A clean stop has cancelled its wait, so the client is to repeat it after the reconnect.
  const bool is_withdrawn = request->error &&
                            request->error->code == ErrorCode::connection_closed && is_stopped_ &&
                            !has_received_disconnect_;
  if (request->needs_reply && !is_withdrawn && !request->awaits_fence) {
    has_queued_modification_reply_ |= modifies_disk(request->command);
    if (has_sent_header) {
      // A simple reply cannot report an error after its header; the protocol demands a disconnect.
      increment_counter<"nbd.disconnect_after_partial_reply">();
      control_.start_close();
    } else if (request->error) {
      send_error_reply(socket_, request->cookie, *request->error, features_);
    } else {
      send_success_reply(socket_, request->cookie);
    }
  }
  if (const std::optional<RequestKind> kind = get_request_kind(request->command)) {
    recorder_.record_request(*kind, request->total_length, request->start_time,
                             request->error.has_value());
  }
  pools_.requests.release_node(requests_, request);
}

}  // namespace fencevol::nbd
