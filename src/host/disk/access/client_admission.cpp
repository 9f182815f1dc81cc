// The part of WriterPermit that keeps a client of a plain export name from displacing another one.
#include "base/counters.h"
#include "base/log.h"
#include "host/disk/access/writer_gate.h"

namespace fencevol {
namespace {

// A migration's source exits soon after its destination has started to run.
constexpr Duration writer_exit_timeout = 30s;
constexpr Duration writer_poll_interval = 10ms;

}  // namespace

// The refusal does not make the client stale, so a VM can repeat a hot-plug later.
Task<Status> WriterPermit::admit_client(ClientTraits traits) {
  traits_ = traits;
  is_geometry_probe_expected_ = traits.is_vm && is_new_client_;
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
                           "the single-writer disk is in use on {}, and this QEMU has no -incoming "
                           "option; stop the other VM or program first, or run `fencevol disk "
                           "release` if it has detached the disk. {}",
                           host != nullptr ? host->name : "a host", shared_policy_hint);
    }
  }
  // A destination has its source's memory, which the write of any other client makes outdated.
  if (traits.discards_early_reads && is_new_client_ &&
      gate_->record_.policy == DiskPolicy::single_writer) {
    finish_operation();  // As in acquire().
    co_await reference_.probe_all_hosts();
    start_operation();
    if (Status status = co_await record_source(); !status) {
      co_return status;
    }
  }
  if (traits.is_vm || traits.may_be_migration || traits.is_intermediary) {
    if (Status status = co_await record_plain_host(); !status) {
      co_return status;
    }
  }
  update_staleness();
  add_client_claims();
  co_return {};
}

Task<Status> WriterPermit::record_plain_host() {
  WriterTable& table = gate_->table_;
  const HostIdentity identity = table.volume_.get_identity();
  Result<DiskHeader> header = co_await table.catalog_.read_header(gate_->disk_id_);
  if (header && header->plain_hosts.needs_entry(identity)) {
    table.attachment_claims_.claim_epoch();
    header = co_await table.catalog_.update_header(gate_->disk_id_, [&](DiskHeader& value) {
      value.plain_hosts.add_entry(identity, table.volume_.get_view());
    });
  }
  co_return header.map([](const DiskHeader&) {});
}

void WriterPermit::add_client_claims() {
  if (traits_.is_vm) {
    add_claim(ClaimKind::vm);
  } else if (traits_.may_be_migration) {
    add_claim(ClaimKind::unknown_program);
  }
  if (state_->has_written != 0) {
    add_claim(ClaimKind::writer);
  }
}

// The source may be the writer or a newer VM, whose first write would then have to make this client
// stale. A destination sends no request until its guest runs, so only its open can fail in time.
Task<Status> WriterPermit::check_earlier_migration() {
  if (!traits_.is_vm) {
    co_return {};
  }
  const bool has_newer_vm = co_await gate_->claims_.has_claim(
      ClaimKind::vm, state_->source_open_number + 1, state_->open_number);
  if (!has_newer_vm) {
    co_return {};
  }
  co_return make_error(ErrorCode::stale,
                       "the single-writer disk is in use by its writer and by a newer VM, so the "
                       "source of this migration is ambiguous; stop the QEMU that an earlier "
                       "migration has left, or run `fencevol disk release` if a VM has detached "
                       "the disk");
}

Task<Status> WriterPermit::record_source() {
  ClientClaims& claims = gate_->claims_;
  const uint64_t open_number = state_->open_number;
  const bool has_writer = co_await has_blocking_claim(ClaimKind::writer);
  if (has_writer) {
    // A writer's claim precedes its record, so the record may still name an earlier writer.
    state_->source_open_number = co_await claims.find_newest_claim(
        ClaimKind::writer, gate_->record_.open_number, open_number);
  }
  if (state_->source_open_number != 0) {
    co_return co_await check_earlier_migration();
  }
  std::vector<uint64_t> candidates;  // The newest two of each kind.
  for (const ClaimKind kind : {ClaimKind::vm, ClaimKind::unknown_program}) {
    const uint64_t newest = co_await claims.find_newest_claim(kind, 0, open_number);
    const uint64_t second_newest = co_await claims.find_newest_claim(kind, 0, newest);
    candidates.insert(candidates.end(), {newest, second_newest});
  }
  std::erase(candidates, 0);
  if (candidates.empty() && traits_.is_vm) {
    increment_counter<"disk.destination_without_source_refused">();
    co_return make_error(ErrorCode::stale,
                         "this QEMU has the -incoming option, but no source of a migration is "
                         "connected to the single-writer disk; for a restore or a hot-plug, run "
                         "`fencevol attach DISK`, and use the export /TOKEN/DISK");
  }
  state_->source_open_number = candidates.size() == 1 ? candidates.front() : open_number;
  co_return {};
}

Task<Status> WriterPermit::request_takeover() {
  const AttachmentRecord attachments = gate_->attachments_;
  if (Status status = co_await gate_->table_.attachment_claims_.check_no_owner_or_reader(
          gate_->disk_id_, attachments);
      !status) {
    co_return make_error(ErrorCode::unauthenticated, "{}", status.error().message);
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
    if (is_wait_cancelled_() || reference_.get_modifications().has_waiters()) {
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

// A VM ignores newer VMs, because one of them may be its destination. A tool ignores none.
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
