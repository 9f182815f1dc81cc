// The preconditions of `fencevol attach`, and the changes that attachments make to a disk's header.
// models/attachments.pml checks them.
#pragma once

#include "host/disk/attachment/attachment_claims.h"

namespace fencevol {

struct AttachPlan {
  bool is_shared_migration() const {
    return mode == AttachMode::from_token && state == AttachmentState::shared;
  }

  AttachMode mode{};
  ClientToken predecessor{};
  AttachmentState state{};  // Of the new attachment.
  DiskHeader header;        // The one that the precondition is tested against.
  // The header's migrations that remain, for `--from` on a shared disk.
  std::vector<SharedMigration> live_migrations;
};

// Returns `plan.state`, given the plan's other first fields.
Task<Result<AttachmentState>> select_attachment_state(AttachmentClaims& claims, AttachPlan plan);
// Sets `plan.live_migrations`. Fails if the source has had no handover itself.
Task<Status> inspect_shared_migrations(AttachmentClaims& claims, AttachPlan& plan);
Task<Status> check_attach_precondition(AttachmentClaims& claims, AttachPlan plan,
                                       uint64_t volume_epoch);

// Returns false, and changes nothing, if the precondition has to be tested again.
bool record_attach(DiskHeader& header, const AttachPlan& plan, const AttachmentHolder& holder);
// Lets `holder` write, which is the owner or the successor.
void record_write_grant(DiskHeader& header, const AttachmentHolder& holder);
// Requires that `holder` is the owner. It removes the successor.
void record_clean_detach(DiskHeader& header, const AttachmentHolder& holder, bool has_written);
void remove_successor(DiskHeader& header);

}  // namespace fencevol
