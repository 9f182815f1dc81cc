#include "host/disk/attachment/attachment_claims.h"

#include "host/disk/access/client_claims.h"

namespace fencevol {
namespace {

// The claims of owners and successors precede these two ranges, and are keyed by AttachmentId.
uint64_t get_token_claim_offset(AttachmentState state, ClientToken token) {
  return (state == AttachmentState::read_only ? 1 : 2) * client_token_limit + to_integer(token);
}

// The last range. A token is nonzero, and the end of a lock must not overflow.
uint64_t get_stop_claim_offset(ClientToken token) {
  return 3 * client_token_limit + to_integer(token) - 1;
}

AdvisoryLock make_claim(uint64_t disk_id, uint64_t offset) {
  return {{AdvisoryNamespace::attachment, disk_id}, offset, offset + 1, LockMode::exclusive};
}

}  // namespace

Task<> AttachmentClaims::acquire_claim(AdvisoryLockGuard& claim, ClientToken token,
                                       AttachmentPosition position) {
  const bool is_in_header =
      position.state == AttachmentState::owner || position.state == AttachmentState::successor;
  const uint64_t offset =
      is_in_header ? to_integer(position.id) : get_token_claim_offset(position.state, token);
  const AdvisoryLock lock = make_claim(position.disk_id, offset);
  co_await claim.acquire(volume_, lock, true);
}

Task<> AttachmentClaims::acquire_stop_claim(AdvisoryLockGuard& claim, uint64_t disk_id,
                                            ClientToken token) {
  const AdvisoryLock lock = make_claim(disk_id, get_stop_claim_offset(token));
  co_await claim.acquire(volume_, lock, true);
}

// The stop claim outlasts the token's claim, so it is tested first.
Task<bool> AttachmentClaims::is_shared_source_running(uint64_t disk_id, ClientToken token) {
  const bool is_stopping = co_await has_claim(disk_id, get_stop_claim_offset(token));
  if (is_stopping) {
    co_return false;
  }
  co_return co_await has_token_claim(disk_id, AttachmentState::shared, token);
}

// The lock is shared, so that two concurrent calls do not conflict.
Task<bool> AttachmentClaims::has_claim(uint64_t disk_id, uint64_t begin, uint64_t length) {
  const AdvisoryLock lock{
      {AdvisoryNamespace::attachment, disk_id}, begin, begin + length, LockMode::shared};
  AdvisoryLockGuard guard;
  const bool is_granted = co_await guard.acquire(volume_, lock, false);
  co_return !is_granted;
}

Task<bool> AttachmentClaims::has_token_claim(uint64_t disk_id, AttachmentState state,
                                             ClientToken token) {
  return has_claim(disk_id, get_token_claim_offset(state, token));
}

Task<Result<Liveness>> AttachmentClaims::get_liveness(uint64_t disk_id, AttachmentHolder holder) {
  return get_claim_liveness(disk_id, holder, to_integer(holder.id));
}

Task<Result<Liveness>> AttachmentClaims::get_shared_liveness(uint64_t disk_id,
                                                             AttachmentHolder holder) {
  return get_claim_liveness(disk_id, holder,
                            get_token_claim_offset(AttachmentState::shared, holder.token));
}

Task<Result<Liveness>> AttachmentClaims::get_source_liveness(uint64_t disk_id,
                                                             SharedMigration migration) {
  if (migration.has_plain_source()) {
    co_return Liveness::live;
  }
  co_return co_await get_shared_liveness(disk_id, migration.source);
}

// A restarting host replaces the reservation by the claim, so the claim is tested twice.
Task<Result<Liveness>> AttachmentClaims::get_claim_liveness(uint64_t disk_id,
                                                            AttachmentHolder holder,
                                                            uint64_t claim_offset) {
  if (holder == AttachmentHolder{}) {
    co_return Liveness::dead;
  }
  bool is_claimed = co_await has_claim(disk_id, claim_offset);
  if (is_claimed || !holder.is_set()) {
    co_return is_claimed ? Liveness::live : Liveness::dead;
  }
  const Result<ReservedDiskBlock> reserved =
      co_await summaries_.read_valid_reservations(holder.host, disk_id);
  if (!reserved) {
    co_return forward_error(reserved);
  }
  if (reserved->has_key(get_attachment_key(holder.id))) {
    co_return Liveness::live;
  }
  is_claimed = co_await has_claim(disk_id, claim_offset);
  if (is_claimed) {
    co_return Liveness::live;
  }
  co_return reserved->reserves_all_disks ? Liveness::unknown : Liveness::dead;
}

Task<Status> AttachmentClaims::check_no_holder(uint64_t disk_id, AttachmentHolder holder,
                                               std::string_view role) {
  const Result<Liveness> liveness = co_await get_liveness(disk_id, holder);
  if (!liveness) {
    co_return forward_error(liveness);
  }
  if (*liveness == Liveness::dead) {
    co_return {};
  }
  co_return make_error(ErrorCode::busy,
                       "the disk is in use: its {} is token {} on {}. Stop that client and run "
                       "`fencevol detach` there, or displace it with `fencevol attach --force`",
                       role, format_client_token(holder.token), get_host_name(holder.host));
}

Task<Status> AttachmentClaims::check_no_owner(uint64_t disk_id, AttachmentRecord record) {
  return check_no_holder(disk_id, record.is_attached ? record.owner : AttachmentHolder{}, "owner");
}

Task<Status> AttachmentClaims::check_no_owner_or_reader(uint64_t disk_id, AttachmentRecord record) {
  if (Status status = co_await check_no_owner(disk_id, record); !status) {
    co_return status;
  }
  const bool has_reader = co_await has_claim(
      disk_id, get_token_claim_offset(AttachmentState::read_only, {}), client_token_limit);
  if (has_reader) {
    co_return make_error(ErrorCode::busy,
                         "the disk is in use by a client of `fencevol attach --read-only`, which "
                         "`fencevol disk info` names. Stop that client and run `fencevol detach`");
  }
  co_return {};
}

Task<Status> AttachmentClaims::check_no_plain_writer(DiskHeader header) {
  ClientClaims claims(volume_, header.id);
  bool has_writer =
      co_await claims.has_older_claim(ClaimKind::writer, ClientClaims::open_number_limit);
  const HostId host = header.writer.host;
  if (!has_writer && header.writer.open_number != 0 && !header.attachments.owner.is_set() &&
      to_integer(host) < max_host_count) {
    const Result<ReservedDiskBlock> reserved =
        co_await summaries_.read_valid_reservations(host, header.id);
    if (!reserved) {
      co_return forward_error(reserved);
    }
    has_writer = reserved->reserves_all_disks || reserved->has_key(header.id);
  }
  if (has_writer) {
    co_return make_error(ErrorCode::busy,
                         "the disk is in use on {} by a writer without a token. Stop that client, "
                         "or displace it with `--force`",
                         get_host_name(host));
  }
  co_return {};
}

Task<Status> AttachmentClaims::check_no_plain_vm(uint64_t disk_id) {
  ClientClaims claims(volume_, disk_id);
  const bool has_vm =
      co_await claims.has_older_claim(ClaimKind::vm, ClientClaims::open_number_limit);
  if (has_vm) {
    co_return make_error(ErrorCode::busy,
                         "the disk is in use by a VM without a token. Stop that VM, or displace "
                         "it with `--force`");
  }
  co_return {};
}

std::string AttachmentClaims::get_host_name(HostId host) const {
  const HostEntry* entry = volume_.get_view().find_host(host);
  return entry != nullptr ? entry->name : "another host";
}

}  // namespace fencevol
