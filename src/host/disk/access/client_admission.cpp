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
    const bool has_writer = co_await has_blocking_claim(ClaimKind::writer);
    if (has_writer) {
      // A writer's claim precedes its record, so the record may still name an earlier writer.
      state_->source_open_number = co_await gate_->claims_.find_newest_claim(
          ClaimKind::writer, gate_->record_.open_number, state_->open_number);
    }
    if (state_->source_open_number == 0) {
      co_await find_unwritten_source();
    } else if (Status status = co_await check_earlier_migration(); !status) {
      co_return status;
    }
  }
  update_staleness();
  add_client_claims();
  co_return {};
}

void WriterPermit::add_client_claims() {
  // Also under the shared policy, which can change while the client is idle.
  if (traits_.is_vm) {
    add_claim(ClaimKind::vm);
  } else if (traits_.may_be_migration) {
    add_claim(traits_.is_application ? ClaimKind::application : ClaimKind::unknown_program);
  }
  if (state_->has_written != 0) {
    add_claim(ClaimKind::writer);
  }
}

ClientPosition WriterPermit::get_position() const {
  ClientPosition position{*state_, gate_->erased_writers_.revision};
  // That reply may have been for another client of the proxy.
  if (state_->is_superseded == WriterState::reply_dropped) {
    position.writer.is_superseded = 0;
  }
  return position;
}

// I6: two processes with one open number could write at once. So the earlier handle loses its
// permission for good, and the takeover before this one's first write waits for its started writes.
void WriterPermit::resume_position(uint64_t address, std::optional<ClientPosition> saved,
                                   bool is_forked_proxy) {
  if (saved && saved->writer.open_number < std::max(own_state_.open_number, state_->open_number) &&
      saved->writer.open_number != state_->open_number) {
    for (WriterPermit* permit : gate_->permits_) {
      if (permit->relayed_address_ == address && !permit->is_closed_ && !permit->is_replaced_) {
        saved = permit->get_position();
        permit->is_replaced_ = true;
        permit->may_write_ = false;
      }
    }
    if (saved->erased_revision != gate_->erased_writers_.revision) {
      saved->writer.reads.record_erased_writer();
      if (saved->writer.has_written != 0 &&
          gate_->erased_writers_.max_open_number > saved->writer.open_number) {
        saved->writer.is_superseded = 1;
      }
    }
    // The other clients of the process must not get an old reader's or a stale position.
    const bool is_current_writer = saved->writer.has_written != 0 &&
                                   saved->writer.is_superseded == 0 &&
                                   !gate_->is_superseded(saved->writer);
    const bool is_new_process = own_state_.open_number != 0 && !has_other_connection();
    if (!is_new_process || (!is_forked_proxy && !is_current_writer)) {
      state_ = &own_state_;
      are_writer_claims_added_ = false;
    }
    replace_state(saved->writer);
    gate_->release_stale_claims();
  }
  relayed_address_ = address;
}

void WriterPermit::discard_inherited_position() {
  if (own_state_.open_number > state_->open_number && !has_other_connection()) {
    replace_state(own_state_);
  }
}

bool WriterPermit::has_other_connection() const {
  return std::ranges::any_of(gate_->permits_, [this](const WriterPermit* permit) {
    return permit != this && !permit->is_closed_ && permit->state_ == state_;
  });
}

void WriterPermit::replace_state(const WriterState& state) {
  const auto earlier_claims = std::exchange(claims_, {});  // They end after the new ones begin.
  *state_ = state;
  update_staleness();
  add_client_claims();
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

// An application is not the source, but its write must make this client stale, even if it is older
// than the source.
Task<> WriterPermit::find_unwritten_source() {
  ClientClaims& claims = gate_->claims_;
  const uint64_t open_number = state_->open_number;
  state_->has_ambiguous_source = co_await has_several_possible_sources();
  if (state_->has_ambiguous_source) {
    co_return;
  }
  const bool has_application = co_await claims.has_older_claim(ClaimKind::application, open_number);
  if (!has_application) {
    co_return;
  }
  const uint64_t vm = co_await claims.find_newest_claim(ClaimKind::vm, 0, open_number);
  const uint64_t source =
      co_await claims.find_newest_claim(ClaimKind::unknown_program, vm, open_number);
  const bool has_several =
      co_await claims.has_several_older_claims(ClaimKind::application, open_number);
  state_->source_open_number = source;
  state_->has_ambiguous_source = source != 0 || has_several;
}

Task<bool> WriterPermit::has_several_possible_sources() {
  ClientClaims& claims = gate_->claims_;
  const uint64_t open_number = state_->open_number;
  const bool has_vm = co_await claims.has_older_claim(ClaimKind::vm, open_number);
  const bool has_program = co_await claims.has_older_claim(ClaimKind::unknown_program, open_number);
  if (has_vm == has_program) {
    co_return has_vm;
  }
  const ClaimKind kind = has_vm ? ClaimKind::vm : ClaimKind::unknown_program;
  co_return co_await claims.has_several_older_claims(kind, open_number);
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
