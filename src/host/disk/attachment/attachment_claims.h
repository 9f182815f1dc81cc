// Finds out which attachments are live, on any host.
//
// An attachment's claim is an exclusive advisory lock on one byte, so it survives a failover, and
// ends when its host is fenced. A clean stop replaces it by a reservation.
#pragma once

#include "host/disk/access/client_summary_store.h"
#include "host/disk/attachment/attachment.h"

namespace fencevol {

// `unknown`: the reservations of the attachment's host are lost, or too many to be listed.
enum class Liveness : uint8_t { dead, live, unknown };

class AttachmentClaims {
 public:
  AttachmentClaims(EventLoop& loop, Volume& volume, ClientSummaryStore& summaries)
      : loop_(loop), volume_(volume), summaries_(summaries) {}

  Task<> acquire_claim(AdvisoryLockGuard& claim, ClientToken token, AttachmentPosition position);
  Task<Result<Liveness>> get_liveness(uint64_t disk_id, AttachmentHolder holder);
  // For an attachment of a shared disk. Its reservation is found only if `holder.is_set()`.
  Task<Result<Liveness>> get_shared_liveness(uint64_t disk_id, AttachmentHolder holder);
  // A plain source counts as live unless check_plain_hosts() fails.
  Task<Result<Liveness>> get_source_liveness(DiskHeader header, SharedMigration migration);
  Task<Result<Liveness>> get_plain_writer_liveness(uint64_t disk_id, uint64_t open_number);
  // `state` is `read_only` or `shared`, whose claims are keyed by the token.
  Task<bool> has_token_claim(uint64_t disk_id, AttachmentState state, ClientToken token);

  // These fail with ErrorCode::busy if such a client may be live.
  Task<Status> check_no_holder(uint64_t disk_id, AttachmentHolder holder, std::string_view role);
  Task<Status> check_no_owner(uint64_t disk_id, AttachmentRecord record);
  Task<Status> check_no_owner_or_reader(uint64_t disk_id, AttachmentRecord record);
  Task<Status> check_no_plain_writer(DiskHeader header);
  Task<Status> check_no_plain_vm(uint64_t disk_id);

  // Returns the open number of the connected plain writer, otherwise that of the only plain client
  // that can be the source of a migration, otherwise zero.
  Task<uint64_t> find_plain_source(DiskHeader header);
  // Fails unless a plain client is connected, or may be waiting for its stopped host.
  Task<Status> check_plain_client_exists(uint64_t disk_id);

  // Call it before a PlainHostRecord lists this epoch. The claim lasts as long as the epoch.
  void claim_epoch();
  // Fails if a plain client of the disk may have become stale.
  Task<Status> check_plain_hosts(PlainHostRecord record);
  // Returns the entries whose epoch is not shown to continue, or to have ended in a clean stop.
  Task<std::vector<PlainHostEntry>> list_fenced_entries(PlainHostRecord record);

 private:
  Task<bool> may_be_fenced(PlainHostEntry entry);
  Task<Result<Liveness>> get_claim_liveness(uint64_t disk_id, AttachmentHolder holder,
                                            uint64_t claim_offset);
  Task<bool> has_claim(uint64_t disk_id, uint64_t begin, uint64_t length = 1);
  std::string get_host_name(HostId host) const;

  EventLoop& loop_;
  Volume& volume_;
  ClientSummaryStore& summaries_;
  bool has_epoch_claim_ = false;
};

}  // namespace fencevol
