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
  AttachmentClaims(Volume& volume, ClientSummaryStore& summaries)
      : volume_(volume), summaries_(summaries) {}

  Task<> acquire_claim(AdvisoryLockGuard& claim, ClientToken token, AttachmentPosition position);
  // Shows that a shared attachment's host is stopping, and will ignore any further successor.
  Task<> acquire_stop_claim(AdvisoryLockGuard& claim, uint64_t disk_id, ClientToken token);
  // Whether the shared attachment has its claim, and no stop claim.
  Task<bool> is_shared_source_running(uint64_t disk_id, ClientToken token);
  Task<Result<Liveness>> get_liveness(uint64_t disk_id, AttachmentHolder holder);
  // For an attachment of a shared disk. Its reservation is found only if `holder.is_set()`.
  Task<Result<Liveness>> get_shared_liveness(uint64_t disk_id, AttachmentHolder holder);
  Task<Result<Liveness>> get_source_liveness(uint64_t disk_id, SharedMigration migration);
  // `state` is `read_only` or `shared`, whose claims are keyed by the token.
  Task<bool> has_token_claim(uint64_t disk_id, AttachmentState state, ClientToken token);

  // These fail with ErrorCode::busy if such a client may be live.
  Task<Status> check_no_holder(uint64_t disk_id, AttachmentHolder holder, std::string_view role);
  Task<Status> check_no_owner(uint64_t disk_id, AttachmentRecord record);
  Task<Status> check_no_owner_or_reader(uint64_t disk_id, AttachmentRecord record);
  Task<Status> check_no_plain_writer(DiskHeader header);
  Task<Status> check_no_plain_vm(uint64_t disk_id);

 private:
  Task<Result<Liveness>> get_claim_liveness(uint64_t disk_id, AttachmentHolder holder,
                                            uint64_t claim_offset);
  Task<bool> has_claim(uint64_t disk_id, uint64_t begin, uint64_t length = 1);
  std::string get_host_name(HostId host) const;

  Volume& volume_;
  ClientSummaryStore& summaries_;
};

}  // namespace fencevol
