// The part of WriterPermit that keeps a client of a plain export name from displacing another one.
#include "base/counters.h"
#include "base/log.h"
#include "host/disk/access/writer_gate.h"

namespace fencevol {
namespace {

constexpr Duration writer_exit_timeout = 30s;
constexpr Duration writer_poll_interval = 10ms;

}  // namespace

// The refusal does not make the client stale, so a VM can repeat a hot-plug later.
Task<Status> WriterPermit::admit_client(ClientTraits traits) {
  if (attachment_) {
    start_attached_copy();
    co_return {};
  }
  traits_ = traits;
  if (is_new_client_ && gate_->record_.policy == DiskPolicy::single_writer) {
    if (traits.is_booted_vm()) {
      if (Status status = co_await gate_->table_.attachment_claims_.check_no_owner(
              gate_->disk_id_, gate_->attachments_);
          !status) {
        co_return status;
      }
    }
    const uint64_t grant_revision = gate_->record_.grant_revision;
    const bool is_in_use = co_await has_blocking_claim(ClaimKind::writer);
    absent_writer_grant_revision_ = is_in_use ? 0 : grant_revision;
    if (is_in_use && traits.is_booted_vm()) {
      increment_counter<"disk.second_start_refused">();
      const HostEntry* host = gate_->table_.volume_.get_view().find_host(gate_->record_.host);
      co_return make_error(ErrorCode::stale,
                           "the single-writer disk is in use on {}; stop the other VM or program "
                           "first, or run `fencevol disk "
                           "release` if it has detached the disk. {}",
                           host != nullptr ? host->name : "a host", shared_policy_hint);
    }
  }
  update_staleness();
  add_client_claims();
  co_return {};
}

void WriterPermit::add_client_claims() {
  if (traits_.is_vm) {
    add_claim(ClaimKind::vm);
  }
  if (state_->has_written != 0) {
    add_claim(ClaimKind::writer);
  }
}

void WriterPermit::drop_unrecorded_claim() {
  if (!is_recorded_writer()) {
    claims_[static_cast<size_t>(ClaimKind::writer)].reset();
  }
}

Task<Status> WriterPermit::check_not_attached(AttachmentRecord attachments) {
  const Status status = co_await gate_->table_.attachment_claims_.check_no_owner_or_reader(
      gate_->disk_id_, attachments);
  co_return status ? status : make_error(ErrorCode::unauthenticated, "{}", status.error().message);
}

Task<Status> WriterPermit::request_takeover() {
  const AttachmentRecord attachments = gate_->attachments_;
  if (Status status = co_await check_not_attached(attachments); !status) {
    co_return status;
  }
  if (Status status = co_await check_claims(); !status) {
    co_return status;
  }
  const Result<uint64_t> idle_revision = co_await wait_for_writer_exit();
  if (!idle_revision) {
    co_return forward_error(idle_revision);
  }
  co_return co_await run_counted_takeover(take_over_disk(*idle_revision, attachments));
}

// The read barrier makes the writer's next write change the record.
Task<Result<uint64_t>> WriterPermit::wait_for_writer_exit() {
  WriterTable& table = gate_->table_;
  const TimePoint deadline = table.loop_.get_time() + writer_exit_timeout;
  uint64_t barrier_revision = 0;
  while (!is_recorded_writer()) {
    const uint64_t revision = gate_->record_.revision;
    const Result<bool> has_writer = co_await has_connected_writer();
    if (!has_writer) {
      co_return forward_error(has_writer);
    }
    if (is_stale()) {
      co_return make_superseded_error();
    }
    if (gate_->record_.has_passed_barrier(state_->open_number, barrier_revision)) {
      co_return refuse_claimed_disk();
    }
    if (!*has_writer) {
      co_return revision;
    }
    if (is_wait_cancelled()) {
      co_return make_error(ErrorCode::connection_closed,
                           "the write waited for the disk's connected writer, and a close or the "
                           "release of a lock has cancelled it. {}",
                           shared_policy_hint);
    }
    if (table.loop_.get_time() >= deadline) {
      co_return make_error(ErrorCode::timeout,
                           "another writer of the single-writer disk is still connected after {} "
                           "s; stop it, or replace it with `fencevol attach --force`. {}",
                           writer_exit_timeout / 1s, shared_policy_hint);
    }
    if (barrier_revision != 0) {
      co_await sleep_for(table.loop_, writer_poll_interval);
      // The probe has a silent host fenced.
      co_await reference_.probe_all_hosts();
      continue;
    }
    if (const Status status = co_await validate_reads(); !status) {
      co_return forward_error(status);
    }
    increment_counter<"disk.write_waited_for_writer">();
    const Result<WriterRecord> record = co_await table.commit_read_barrier(gate_->disk_id_);
    if (!record) {
      co_return forward_error(record);
    }
    barrier_revision = record->revision;
    log_info("a write to disk {} waits for its connected writer", gate_->disk_id_);
  }
  co_return 0;
}

// A host reserves the disk before its clean stop ends the writer's claim, and takes that claim
// again before it ends the reservation. So the claim is tested on both sides of the reservation.
Task<Result<bool>> WriterPermit::has_connected_writer() {
  const WriterRecord record = gate_->record_;
  const bool has_claim = co_await has_blocking_claim(ClaimKind::writer);
  if (has_claim || record.open_number == 0 || gate_->attachments_.owner.is_set() ||
      to_integer(record.host) >= max_host_count) {
    co_return has_claim;
  }
  std::vector<ReservingHost> hosts;
  const Status status =
      co_await gate_->table_.summaries_.append_if_reserving(record.host, gate_->disk_id_, hosts);
  if (!status) {
    co_return forward_error(status);
  }
  // An open during the stop has made that writer stale.
  if (!hosts.empty() &&
      (hosts.front().is_active || record.grant_revision != absent_writer_grant_revision_)) {
    co_return true;
  }
  co_return co_await has_blocking_claim(ClaimKind::writer);
}

bool WriterPermit::is_recorded_writer() const {
  return state_->has_written != 0 || gate_->record_.open_number == state_->open_number;
}

tl::unexpected<Error> WriterPermit::refuse_claimed_disk() {
  increment_counter<"disk.write_to_claimed_disk_refused">();
  state_->is_superseded = WriterState::refused_by_claim;
  return make_superseded_error();
}

Task<Status> WriterPermit::check_claims() {
  if (traits_.may_be_migration || state_->has_written != 0) {
    co_return {};
  }
  for (const ClaimKind kind : {ClaimKind::writer, ClaimKind::vm}) {
    const bool is_in_use = co_await has_blocking_claim(kind);
    if (is_in_use && state_->has_written == 0) {
      co_return refuse_claimed_disk();
    }
  }
  co_return {};
}

// Of several VMs, the oldest may write. A tool yields to all of them.
Task<bool> WriterPermit::has_blocking_claim(ClaimKind kind) {
  const bool includes_newer = kind == ClaimKind::vm && !traits_.is_vm;
  return gate_->claims_.has_older_claim(
      kind, includes_newer ? ClientClaims::open_number_limit : state_->open_number);
}

void WriterPermit::add_claim(ClaimKind kind) {
  if (!is_stale()) {
    claims_[static_cast<size_t>(kind)] = gate_->claims_.add_claim(kind, state_->open_number);
  }
}

}  // namespace fencevol
