#include "host/nbd/transmission.h"

#include <algorithm>

#include "base/counters.h"
#include "host/nbd/reply.h"

namespace fencevol::nbd {
namespace {

// Multiples of block_size, so that a split never divides a block.
constexpr uint32_t max_operation_length = extent_size;
constexpr uint32_t low_memory_operation_length = 16 * kibibyte;

// The memory charged for an operation besides its buffer: its state here and in the lower layers.
constexpr size_t operation_overhead = 512;
// Operations without a buffer have state, or a reply, for each extent that they cover.
constexpr size_t extent_overhead = 256;

constexpr Duration protected_write_poll_interval = 1ms;

uint32_t get_operation_length_limit(const ClientSocket& socket) {
  if (!socket.exceeds_host_memory(max_operation_length)) {
    return max_operation_length;
  }
  return socket.exceeds_reserve_memory(low_memory_operation_length) ? block_size
                                                                    : low_memory_operation_length;
}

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

bool modifies_disk(uint16_t command) {
  return command == command_write || command == command_trim || command == command_write_zeroes;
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
  if (data.empty() && consumed_size_ < rejected_input_end_) {
    rejected_input_end_ = std::min(rejected_input_end_, find_input_end());
  }
  consumed_size_ += data.size();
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
  return (has_queued_modification_reply_ && socket_.has_queued_output()) ||
         has_running_modification() || has_unrelayed_reply();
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
      exclusive_read_ != ExclusiveRead::none || !socket_.can_charge(operation_overhead) ||
      control_.is_token_suspended()) {
    return block_input();
  }
  if (input.size() < sizeof(RequestHeader)) {
    return false;
  }
  const auto header = load_structure<RequestHeader>(input);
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

  const TimePoint start_time = recorder_.get_time();
  const bool is_modification = modifies_disk(header.command);
  const bool has_fua = features_.is_write_through || (header.flags & command_flag_fua) != 0;
  has_received_modification_ |= is_modification;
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
  if (header.length > get_operation_length_limit(socket_) || socket_.has_output_backlog() ||
      !socket_.can_charge(header.length)) {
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
  if (!applications_->can_start_request(length)) {
    return block_input();
  }
  if (input.size() < sizeof(header) + length) {
    return false;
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
  return (*current_request_)->error ? skip_failed_request(input) : start_operation();
}

bool Transmission::start_operation() {
  const RequestIterator request = *current_request_;
  if (request->command == command_read && socket_.has_output_backlog()) {
    return block_input();
  }
  uint32_t length = request->length;
  size_t memory = operation_overhead + length / extent_size * extent_overhead;
  if (has_buffer(request->command)) {
    const uint32_t limit = get_operation_length_limit(socket_);
    if (length > limit) {
      length = std::min<uint64_t>(length, limit - request->offset % limit);
    }
    memory = operation_overhead + BufferPool::get_capacity(length);
  }
  const bool is_exclusive = request->command == command_read && !features_.has_structured_replies &&
                            (length < request->length || exclusive_read_ != ExclusiveRead::none);
  // Then only application requests hold memory of the connection, and they may wait for this one.
  const bool is_only_operation = operations_.empty() && !socket_.has_queued_output();
  if ((is_exclusive && !operations_.empty()) ||
      (!socket_.can_charge(memory) && !is_only_operation)) {
    return block_input();
  }
  if (is_exclusive && exclusive_read_ == ExclusiveRead::none) {
    exclusive_read_ = ExclusiveRead::before_header;
  }

  const auto operation = create_operation(request, length, memory);
  if (has_buffer(request->command)) {
    operation->buffer = pools_.buffers.acquire_buffer(length);
  }
  if (request->command == command_write) {
    receiving_operation_ = operation;
    received_length_ = 0;
  } else {
    submit_operation(operation);
  }
  return true;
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
  request->length = 0;
  current_request_.reset();
  finish_request_if_complete(request);
  return true;
}

bool Transmission::block_input() {
  is_blocked_ = true;
  was_ever_blocked_ = true;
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
    if (!is_throttled_ && operations_.size() > (receiving_operation_ ? 1 : 0)) {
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
    const bool has_running_operation = operations_.size() > (receiving_operation_ ? 1 : 0);
    // Unsent replies can hold the memory that the request needs.
    // Operations that have ended since may have queued as many bytes as the client has taken.
    const bool has_taken_replies =
        socket_.get_queued_bytes() != unsent_length_ ||
        (unsent_length_ != 0 && operations_.size() != operation_count_at_timer_start_);
    if (has_running_operation || has_taken_replies ||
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
  request->offset += length;
  request->length -= length;
  ++request->operation_count;
  return operation;
}

// The operation, and with it the request, may finish inside this call.
void Transmission::submit_operation(OperationIterator operation) {
  const Request& request = *operation->request;
  if (request.length == 0) {
    current_request_.reset();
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
      start_block_status(operation, 0);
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
    } else if (exclusive_read_ == ExclusiveRead::after_header) {
      socket_.send_bytes({}, data);
    } else {
      send_success_reply(socket_, request.cookie, data);
      if (exclusive_read_ == ExclusiveRead::before_header) {
        exclusive_read_ = ExclusiveRead::after_header;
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
  send_status_chunk(socket_, request.cookie, features_.contexts, context_index, *runs,
                    (request.flags & command_flag_req_one) != 0);
  if (context_index + 1 < features_.contexts.size()) {
    start_block_status(operation, context_index + 1);
    return;
  }
  request.needs_reply = false;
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
  if (is_blocked_ || is_stopped_) {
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
  const bool has_sent_header =
      std::exchange(exclusive_read_, ExclusiveRead::none) == ExclusiveRead::after_header;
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
