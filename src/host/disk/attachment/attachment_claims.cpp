#include "host/disk/attachment/attachment_claims.h"

#include "host/disk/access/client_claims.h"

namespace fencevol {
namespace {

// A view that ends an epoch reaches the lock master and the hosts at different times.
constexpr Duration view_timeout = 5s;
constexpr Duration view_poll_interval = 5ms;

// No disk has this id. The offset of a claim is the epoch.
uint64_t get_epoch_claim_id(HostId host) {
  return UINT64_MAX - to_integer(host);
}

// The claims of owners and successors precede these two ranges, and are keyed by AttachmentId.
uint64_t get_token_claim_offset(AttachmentState state, ClientToken token) {
  return (state == AttachmentState::read_only ? 1 : 2) * client_token_limit + to_integer(token);
}

}  // namespace

Task<> AttachmentClaims::acquire_claim(AdvisoryLockGuard& claim, ClientToken token,
                                       AttachmentPosition position) {
  const bool is_in_header =
      position.state == AttachmentState::owner || position.state == AttachmentState::successor;
  const uint64_t offset =
      is_in_header ? to_integer(position.id) : get_token_claim_offset(position.state, token);
  const AdvisoryLock lock{
      {AdvisoryNamespace::attachment, position.disk_id}, offset, offset + 1, LockMode::exclusive};
  co_await claim.acquire(volume_, lock, true);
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

Task<Result<Liveness>> AttachmentClaims::get_source_liveness(DiskHeader header,
                                                             SharedMigration migration) {
  if (!migration.has_plain_source()) {
    co_return co_await get_shared_liveness(header.id, migration.source);
  }
  const Status status = co_await check_plain_hosts(header.plain_hosts);
  co_return status ? Liveness::live : Liveness::dead;
}

Task<Result<Liveness>> AttachmentClaims::get_plain_writer_liveness(uint64_t disk_id,
                                                                   uint64_t open_number) {
  ClientClaims claims(volume_, disk_id);
  const bool is_claimed =
      co_await claims.has_claim(ClaimKind::writer, open_number, open_number + 1);
  co_return is_claimed ? Liveness::live : Liveness::dead;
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
                         "migrate it with `--from plain`, or displace it with `--force`",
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
                         "the disk is in use by a VM without a token. Stop that VM, migrate it "
                         "with `--from plain`, or displace it with `--force`");
  }
  co_return {};
}

Task<uint64_t> AttachmentClaims::find_plain_source(DiskHeader header) {
  ClientClaims claims(volume_, header.id);
  const uint64_t limit = header.open_count + 1;
  const uint64_t writer = co_await claims.find_newest_claim(ClaimKind::writer, 0, limit);
  if (writer != 0) {
    co_return writer;
  }
  uint64_t source = 0;
  for (const ClaimKind kind : {ClaimKind::vm, ClaimKind::unknown_program}) {
    const uint64_t newest = co_await claims.find_newest_claim(kind, 0, limit);
    const bool has_older = co_await claims.has_older_claim(kind, newest);
    if (has_older || (newest != 0 && source != 0)) {
      co_return 0;
    }
    source = std::max(source, newest);
  }
  co_return source;
}

Task<Status> AttachmentClaims::check_plain_client_exists(uint64_t disk_id) {
  ClientClaims claims(volume_, disk_id);
  for (const ClaimKind kind : claim_kinds) {
    const bool has_client = co_await claims.has_older_claim(kind, ClientClaims::open_number_limit);
    if (has_client) {
      co_return {};
    }
  }
  const auto hosts = co_await summaries_.list_reserving_hosts(disk_id);
  if (!hosts) {
    co_return forward_error(hosts);
  }
  if (hosts->empty()) {
    co_return make_error(ErrorCode::stale,
                         "--from plain finds no source: the disk's last writer has disconnected, "
                         "or is stale and may have lost writes");
  }
  co_return {};
}

void AttachmentClaims::claim_epoch() {
  if (!std::exchange(has_epoch_claim_, true)) {
    const auto [host, epoch] = volume_.get_identity();
    volume_.acquire_advisory_lock({{AdvisoryNamespace::attachment, get_epoch_claim_id(host)},
                                   to_integer(epoch),
                                   to_integer(epoch) + 1,
                                   LockMode::exclusive},
                                  true, [](bool) {});
  }
}

// The view alone cannot show that an epoch continues, because it may be out of date.
Task<bool> AttachmentClaims::may_be_fenced(PlainHostEntry entry) {
  const TimePoint deadline = loop_.get_time() + view_timeout;
  while (!entry.is_fenced(volume_.get_view()) && loop_.get_time() < deadline) {
    const HostEntry* host = volume_.get_view().find_host(entry.get_host());
    if (host != nullptr && host->epoch > entry.epoch) {
      co_return false;
    }
    const bool is_running =
        co_await has_claim(get_epoch_claim_id(entry.get_host()), to_integer(entry.epoch));
    if (is_running) {
      co_return false;
    }
    co_await sleep_for(loop_, view_poll_interval);
  }
  co_return true;
}

Task<std::vector<PlainHostEntry>> AttachmentClaims::list_fenced_entries(PlainHostRecord record) {
  std::vector<PlainHostEntry> fenced_entries;
  for (const PlainHostEntry& entry : record.entries) {
    const bool is_fenced = co_await may_be_fenced(entry);
    if (is_fenced) {
      fenced_entries.push_back(entry);
    }
  }
  co_return fenced_entries;
}

Task<Status> AttachmentClaims::check_plain_hosts(PlainHostRecord record) {
  if (record.is_incomplete) {
    co_return make_error(ErrorCode::stale,
                         "--from plain cannot verify its source: more than {} hosts have had plain "
                         "clients of the disk. Stop the VM, and start it with `fencevol attach`",
                         PlainHostRecord::max_entry_count);
  }
  const std::vector<PlainHostEntry> entries = co_await list_fenced_entries(record);
  if (entries.empty() && !record.has_stale_client) {
    co_return {};
  }
  co_return make_error(
      ErrorCode::stale,
      "the source of --from plain may be stale: {}. Stop every VM that has used the disk since "
      "before that event, and repeat the command with --trust-source for a VM that was started "
      "after it",
      entries.empty() ? "a crash, a fence, --force or a repair may have displaced a plain client"
                      : fmt::format("{} has had a plain client of the disk, and has then crashed "
                                    "or was fenced",
                                    get_host_name(entries.front().get_host())));
}

std::string AttachmentClaims::get_host_name(HostId host) const {
  const HostEntry* entry = volume_.get_view().find_host(host);
  return entry != nullptr ? entry->name : "another host";
}

}  // namespace fencevol
