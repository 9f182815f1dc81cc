// The part of WriterPermit that keeps a client which is no migration from displacing another one.
#include "base/counters.h"
#include "host/disk/access/writer_gate.h"

namespace fencevol {

// The refusal does not make the client stale, so a VM can repeat a hot-plug later.
Task<Status> WriterPermit::admit_client(ClientTraits traits) {
  traits_ = traits;
  is_geometry_probe_expected_ = traits.is_vm && is_new_client_;
  if (traits.is_booted_vm() && is_new_client_ &&
      gate_->record_.policy == DiskPolicy::single_writer) {
    if (Status status = co_await gate_->table_.attachment_claims_.check_no_owner(
            gate_->disk_id_, gate_->attachments_);
        !status) {
      co_return status;
    }
    const bool is_in_use = co_await has_blocking_claim(ClaimKind::writer);
    if (is_in_use) {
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
    if (Status status = co_await record_source(); !status) {
      co_return status;
    }
  }
  update_staleness();
  add_client_claims();
  co_return {};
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

Task<Status> WriterPermit::check_claims() {
  if (traits_.may_be_migration || state_->has_written != 0) {
    co_return {};
  }
  for (const ClaimKind kind : {ClaimKind::writer, ClaimKind::vm}) {
    const bool is_in_use = co_await has_blocking_claim(kind);
    if (is_in_use && state_->has_written == 0) {
      increment_counter<"disk.write_to_claimed_disk_refused">();
      state_->is_superseded = WriterState::refused_by_claim;
      co_return make_superseded_error();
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
