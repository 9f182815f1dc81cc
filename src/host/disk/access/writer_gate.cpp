#include "host/disk/access/writer_gate.h"

#include "base/counters.h"
#include "base/log.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {
namespace {

constexpr Duration header_retry_interval = 100ms;

}  // namespace

std::shared_ptr<WriterGate> WriterTable::get_gate(uint64_t disk_id) {
  std::weak_ptr<WriterGate>& entry = gates_[disk_id];
  std::shared_ptr<WriterGate> gate = entry.lock();
  if (!gate) {
    gate = std::make_shared<WriterGate>(*this, disk_id);
    entry = gate;
  }
  return gate;
}

Task<> WriterTable::announce_change(uint64_t disk_id) {
  co_await await_callback([&](auto done) {
    announcement_waiters_[disk_id].emplace_back(std::move(done));
    announcement_timer_->start_unless_pending(0s);
  });
}

void WriterTable::start_announcements() {
  for (auto& [disk_id, waiters] : std::exchange(announcement_waiters_, {})) {
    tasks_.spawn(run_announcement(disk_id),
                 [callbacks = std::move(waiters)](std::monostate) mutable {
                   for (Callback<>& callback : callbacks) {
                     callback();
                   }
                 });
  }
}

Task<std::monostate> WriterTable::run_announcement(uint64_t disk_id) {
  co_await enforce_header(disk_id);
  co_await await_callback([&](auto done) {
    volume_.probe_holders({AdvisoryNamespace::disk_writer, disk_id}, std::move(done));
  });
  co_return {};
}

Task<Result<WriterRecord>> WriterTable::commit_read_barrier(uint64_t disk_id) {
  increment_counter<"disk.read_barrier">();
  // A barrier restarts a running takeover, so a stream of barriers would starve the writer. A
  // takeover waits for no barrier, and its host holds a claim.
  co_await wait_for_takeovers(disk_id);
  co_await await_callback([&](auto done) {
    volume_.probe_holders({AdvisoryNamespace::client_claim, disk_id}, std::move(done));
  });
  Result<WriterRecord> record = co_await catalog_.record_read_barrier(disk_id);
  if (record && record->policy == DiskPolicy::single_writer) {
    // Any other client reads the header at its takeover, so readers need not learn of the barrier.
    co_await enforce_header(disk_id);
    co_await await_callback([&](auto done) {
      volume_.probe_holders({AdvisoryNamespace::read_barrier, disk_id}, std::move(done));
    });
  } else if (record) {
    co_await announce_change(disk_id);
  }
  co_return record;
}

Task<std::monostate> WriterTable::wait_for_takeovers(uint64_t disk_id) {
  const std::shared_ptr<WriterGate> gate = gates_.contains(disk_id) ? get_gate(disk_id) : nullptr;
  while (gate && gate->running_takeover_count_ > 0) {
    increment_counter<"disk.barrier_waited_for_takeover">();
    co_await gate->takeover_finished_.wait();
    co_await sleep_for(loop_, 0s);  // The writer starts its requests, or its next attempt.
  }
  co_return {};
}

void WriterTable::handle_probe(uint64_t disk_id, Callback<> answer) {
  tasks_.spawn(enforce_header(disk_id),
               [answer = std::move(answer)](std::monostate) mutable { answer(); });
}

// If the header cannot be read, the clients wait for it. The probe does not, because a host that
// leaves a probe unanswered is fenced.
Task<std::monostate> WriterTable::enforce_header(uint64_t disk_id) {
  if (!gates_.contains(disk_id)) {
    co_return {};
  }
  const std::shared_ptr<WriterGate> gate = get_gate(disk_id);
  if (const Result<DiskHeader> header = co_await catalog_.read_header(disk_id)) {
    gate->apply_record(*header);
  } else {
    log_warning("the clients of disk {} need its header: {}", disk_id, header.error().message);
    if (!gate->is_record_outdated_) {
      tasks_.spawn(refresh_record(gate));
    }
    gate->invalidate_record(header.error());
  }
  co_await await_callback([&](auto done) { gate->drain_stale_writers(std::move(done)); });
  while (gate->has_revoked_writes()) {
    increment_counter<"disk.probe_waited_for_revoked_writes">();
    co_await gate->revoked_writes_finished_.wait();
  }
  if (gate->is_record_outdated_) {
    co_await await_callback([&](auto done) { gate->commit_all_writes(std::move(done)); });
  }
  gate->release_locks_after_takeover();
  co_return {};
}

Task<> WriterTable::refresh_record(std::weak_ptr<WriterGate> weak_gate) {
  while (true) {
    co_await sleep_for(loop_, header_retry_interval);
    const std::shared_ptr<WriterGate> gate = weak_gate.lock();
    if (!gate) {
      co_return;
    }
    const uint64_t invalidation_count = gate->invalidation_count_;
    const Result<DiskHeader> header = co_await catalog_.read_header(gate->disk_id_);
    if (header) {
      gate->apply_record(*header);
      gate->is_record_outdated_ = invalidation_count != gate->invalidation_count_;
    } else {
      gate->invalidate_record(header.error());
    }
    const bool is_refreshed = !gate->is_record_outdated_;
    for (Callback<>& waiter : std::exchange(gate->record_waiters_, {})) {
      waiter();
    }
    if (is_refreshed) {
      co_return;
    }
  }
}

WriterPermit::WriterPermit(std::shared_ptr<WriterGate> gate, OpenDiskTable::Reference& reference,
                           uint64_t open_number)
    : gate_(std::move(gate)),
      position_(gate_->permits_.insert(gate_->permits_.end(), this)),
      reference_(reference),
      own_state_{.open_number = open_number, .open_revision = gate_->record_.revision} {}

WriterPermit::~WriterPermit() {
  gate_->permits_.erase(position_);
}

void WriterPermit::track_writer(WriterState& state) {
  is_new_client_ = state.open_number == 0;
  if (is_new_client_) {
    state.open_number = own_state_.open_number;
  }
  if (state.open_revision == 0) {
    state.open_revision = own_state_.open_revision;
  }
  state_ = &state;
  if (state.has_written != 0) {
    reference_.request_writable_lock();  // An open elsewhere must fence this writer's silent host.
  }
  update_staleness();
}

tl::unexpected<Error> WriterPermit::make_superseded_error() const {
  if (attachment_) {
    return make_attachment_error();
  }
  const std::string_view hint = traits_.needs_snapshot
                                    ? "Stop the writer, or freeze it for a copy of its disk"
                                    : shared_policy_hint;
  return make_error(ErrorCode::stale,
                    "the disk has the single-writer policy, and {}; stop this client. {}",
                    state_->get_stale_reason(), hint);
}

void WriterPermit::record_dropped_reply() {
  if (!is_disk_shared() || is_stale()) {
    return;
  }
  increment_counter<"disk.stale_after_dropped_reply">();
  state_->is_superseded = WriterState::reply_dropped;
  for (WriterPermit* permit : gate_->permits_) {
    permit->update_staleness();
  }
}

bool WriterPermit::is_disk_shared() const {
  return gate_->record_.policy == DiskPolicy::shared;
}

bool WriterPermit::is_awaiting_record() const {
  return gate_->is_record_outdated_ && !is_stale();
}

void WriterPermit::wait_for_record(Callback<> done) {
  increment_counter<"disk.request_waited_for_header">();
  gate_->record_waiters_.push_back(std::move(done));
}

// The wait does not count as an operation. It can depend on another host's answer, which can depend
// on this host's answer, and that waits for the operations of stale handles.
Task<Status> WriterPermit::acquire() {
  finish_operation();
  Status status;
  if (!is_registered_) {
    status = co_await register_writer(/*probes_readers=*/is_tracking_reads());
  }
  if (status) {
    Task<Status> wait = attachment_ ? wait_for_attachment_grant() : wait_for_permission();
    status = co_await wait;
  }
  if (!status) {
    gate_->release_stale_claims();
  }
  start_operation();
  co_return status;
}

Task<Status> WriterPermit::register_writer(bool probes_readers) {
  reference_.request_writable_lock();
  if (probes_readers) {
    co_await reference_.probe_all_hosts();
  }
  Status status = co_await reference_.wait_for_writable_lock();
  is_registered_ = status.has_value();
  co_return status;
}

Task<Status> WriterPermit::wait_for_permission() {
  while (!may_write_) {
    if (traits_.is_intermediary) {
      increment_counter<"disk.intermediary_write_refused">();
      co_return make_error(ErrorCode::unauthenticated,
                           "a proxy or block server cannot write through a plain export name; run "
                           "`fencevol attach DISK`, and use the export /TOKEN/DISK");
    }
    if (is_stale() || gate_->is_superseded(*state_)) {
      increment_counter<"disk.superseded_write_refused">();
      state_->is_superseded = 1;
      co_return make_superseded_error();
    }
    if (is_awaiting_record()) {
      co_await await_callback([this](auto done) { wait_for_record(std::move(done)); });
      continue;
    }
    if (write_count_ > 0) {
      // A probe may be waiting for these writes, and new ones would prolong that.
      co_await gate_->revoked_writes_finished_.wait();
      continue;
    }
    const bool is_shared = gate_->record_.policy == DiskPolicy::shared;
    if (is_shared && !gate_->record_.needs_shared_grant()) {
      may_write_ = true;
      break;
    }
    Task<Status> update = is_shared ? record_shared_writer() : request_takeover();
    if (!is_shared && is_recorded_writer()) {
      update =
          run_counted_takeover(std::move(update));  // It waits for no writer, and so no barrier.
    }
    if (Status status = co_await run_header_update(std::move(update)); !status) {
      co_return status;
    }
  }
  state_->has_written = 1;
  if (!are_writer_claims_added_) {
    gate_->add_writer_claims(*state_);
  }
  co_return {};
}

Task<Status> WriterPermit::record_shared_writer() {
  const Result<DiskHeader> header =
      co_await gate_->table_.catalog_.record_shared_writer(gate_->disk_id_);
  co_return header.map([this](const DiskHeader& value) { gate_->apply_record(value); });
}

Task<Status> WriterPermit::run_counted_takeover(Task<Status> takeover) {
  ++gate_->running_takeover_count_;
  Status status = co_await takeover;
  --gate_->running_takeover_count_;
  gate_->takeover_finished_.notify_all();
  co_return status;
}

// The probe is sent even if the header already names this client, because the connection that
// committed that record may still be waiting for its own probe. The first validation keeps the
// older clients valid if the takeover is refused; the second one covers the reads since then.
Task<Status> WriterPermit::take_over_disk(uint64_t idle_revision, AttachmentRecord attachments) {
  if (Status status = co_await validate_reads(); !status) {
    co_return status;
  }
  add_claim(ClaimKind::writer);  // Before the record, so that its readers find the claim.
  // A reader's attach leaves the record unchanged, so each side tests after it has its own claim.
  if (Status status = co_await check_not_attached(attachments); !status) {
    drop_unrecorded_claim();
    co_return status;
  }
  WriterTable& table = gate_->table_;
  const uint64_t barrier_revision = is_tracking_reads() && state_->reads.barrier_revision != 0
                                        ? std::min(state_->reads.barrier_revision,
                                                   idle_revision != 0 ? idle_revision : UINT64_MAX)
                                        : idle_revision;
  const Result<DiskHeader> header = co_await table.catalog_.record_writer(
      gate_->disk_id_, *state_, barrier_revision, attachments);
  if (!header) {
    co_return forward_error(header);
  }
  gate_->apply_record(*header);
  const WriterRecord& record = header->writer;
  if (record.open_number != state_->open_number || record.grant_revision != record.revision ||
      record.has_displaced_source(*state_) ||
      record.has_passed_barrier(state_->open_number, barrier_revision)) {
    drop_unrecorded_claim();
    co_return {};  // The next attempt refuses the write, or waits.
  }
  increment_counter<"disk.writer_takeover">();
  co_await table.announce_change(gate_->disk_id_);
  Status status = co_await validate_reads();
  if (status && !is_stale() && !gate_->is_superseded(*state_)) {
    state_->has_written = 1;
    may_write_ = !gate_->is_record_outdated_ &&
                 gate_->record_.revocation_revision == record.revocation_revision;
  }
  co_return status;
}

void WriterPermit::finish_write() {
  if (--write_count_ == 0 && !may_write_) {
    gate_->revoked_writes_finished_.notify_all();
  }
}

Task<Status> WriterPermit::run_header_update(Task<Status> update) {
  if (is_updating_header_) {
    co_await header_updated_.wait();
    // Otherwise each request would wait for a timeout of its own.
    const bool has_timed_out = !update_status_ && update_status_.error().code == ErrorCode::timeout;
    co_return has_timed_out ? update_status_ : Status{};
  }
  is_updating_header_ = true;
  Status status = co_await update;
  update_status_ = status;
  is_updating_header_ = false;
  header_updated_.notify_all();
  co_return status;
}

bool WriterPermit::has_lost_snapshot() const {
  const WriterRecord& record = gate_->record_;
  if (traits_.is_booted_vm()) {
    return record.get_foreign_revision(state_->open_number) > state_->open_revision;
  }
  return record.has_displaced_source(*state_) ||
         ((traits_.needs_snapshot || is_reading_attached_disk()) &&
          record.has_passed_barrier(state_->open_number, state_->reads.barrier_revision));
}

void WriterPermit::update_staleness() {
  if (is_closed_) {
    return;  // Its writes are committed. Another handle of the client updates the state itself.
  }
  if (attachment_) {
    update_attachment();
    return;
  }
  if ((state_->has_written != 0 || traits_.is_vm) && !is_stale() && gate_->is_superseded(*state_)) {
    increment_counter<"disk.writer_superseded">();
    log_warning("a writer of disk {} is stale: a newer client has written", gate_->disk_id_);
    state_->is_superseded = 1;
  } else if (state_->has_written == 0 && is_tracking_reads() && !is_stale() &&
             has_lost_snapshot()) {
    increment_counter<"disk.reader_outdated">();
    state_->reads.is_outdated = 1;
    state_->is_superseded = 1;
  }
  if (is_stale()) {
    release_claims();
  }
  may_write_ = may_write_ && !is_stale() && !gate_->is_superseded(*state_);
}

void WriterPermit::drain_writes(Callback<> done) {
  if (drain_state_ == DrainState::finished) {
    done();
    return;
  }
  drain_waiters_.push_back(std::move(done));
  if (running_count_ == 0) {
    flush_stale_writes();
  } else {
    increment_counter<"disk.takeover_waited_for_requests">();
  }
}

// A stale client cannot flush, so its completed writes are committed for it.
void WriterPermit::flush_stale_writes() {
  if (drain_state_ != DrainState::not_started) {
    return;
  }
  drain_state_ = DrainState::flushing;
  reference_.commit_writes([this] {
    drain_state_ = DrainState::finished;
    for (Callback<>& waiter : std::exchange(drain_waiters_, {})) {
      waiter();
    }
  });
}

WriterGate::~WriterGate() {
  table_.gates_.erase(disk_id_);
  if (throttle_) {
    table_.retained_throttles_.retain_throttle(disk_id_, std::move(throttle_));
  }
}

void WriterGate::apply_limits(const DiskHeader& header) {
  if (header.limits_revision <= limits_revision_) {
    return;
  }
  limits_revision_ = header.limits_revision;
  if (!throttle_) {
    throttle_ = table_.retained_throttles_.take_throttle(disk_id_);
  }
  if (!throttle_ && header.limits != DiskLimits{}) {
    throttle_ = std::make_unique<DiskThrottle>(table_.loop_);
  }
  if (throttle_) {
    throttle_->set_limits(header.limits);
  }
}

void WriterGate::apply_record(const DiskHeader& header) {
  apply_limits(header);
  const WriterRecord& record = header.writer;
  if (record.revision <= record_.revision) {
    return;
  }
  const bool is_revoked = record.revocation_revision != record_.revocation_revision;
  record_ = record;
  attachments_ = header.attachments;
  for (WriterPermit* permit : permits_) {
    permit->may_write_ = permit->may_write_ && !is_revoked;
    permit->update_staleness();
  }
}

bool WriterGate::is_superseded(const WriterState& state) const {
  return record_.supersedes(state.open_number);
}

bool WriterGate::has_revoked_writes() const {
  return std::ranges::any_of(permits_, [](const WriterPermit* permit) {
    return !permit->may_write_ && permit->write_count_ > 0;
  });
}

// A lost header may have made any client stale, and its repair cannot tell.
void WriterGate::invalidate_record(const Error& error) {
  is_record_outdated_ = true;
  ++invalidation_count_;
  for (WriterPermit* permit : permits_) {
    if (error.code != ErrorCode::unavailable && !permit->is_stale()) {
      permit->state_->is_superseded = WriterState::header_lost;
    }
    permit->may_write_ = false;
  }
  release_stale_claims();
}

void WriterGate::commit_all_writes(Callback<> done) {
  const Countdown countdown(permits_.size() + 1, std::move(done));
  for (WriterPermit* permit : permits_) {
    permit->reference_.commit_writes(countdown);
  }
  countdown();
}

void WriterGate::release_locks_after_takeover() {
  const auto is_drained = [](const WriterPermit* permit) {
    return permit->drain_state_ == WriterPermit::DrainState::finished;
  };
  if (!permits_.empty() && std::ranges::all_of(permits_, is_drained)) {
    permits_.front()->reference_.release_cache_locks();
  }
}

void WriterGate::add_writer_claims(const WriterState& state) {
  for (WriterPermit* permit : permits_) {
    if (permit->state_ == &state && !permit->is_closed_) {
      permit->add_claim(ClaimKind::writer);
      permit->are_writer_claims_added_ = true;
    }
  }
}

void WriterGate::release_stale_claims() {
  for (WriterPermit* permit : permits_) {
    if (permit->is_stale()) {
      permit->release_claims();
    }
  }
}

void WriterGate::drain_revoked_clients(Callback<> done) {
  for (WriterPermit* permit : permits_) {
    permit->update_staleness();
  }
  drain_stale_writers(std::move(done));
}

void WriterGate::drain_stale_writers(Callback<> done) {
  const auto is_stale = [](const WriterPermit* permit) { return permit->is_stale(); };
  const Countdown countdown(std::ranges::count_if(permits_, is_stale) + 1, std::move(done));
  for (WriterPermit* permit : permits_) {
    if (permit->is_stale()) {
      permit->drain_writes(countdown);
    }
  }
  countdown();
}

}  // namespace fencevol
