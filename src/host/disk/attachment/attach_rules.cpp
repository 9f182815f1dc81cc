#include "host/disk/attachment/attach_rules.h"

namespace fencevol {
namespace {

tl::unexpected<Error> make_predecessor_error(ClientToken predecessor) {
  return make_error(ErrorCode::stale,
                    "token {} of --from is not the disk's live owner: it is unknown, detached or "
                    "stale, or its own migration still needs `fencevol handover`",
                    format_client_token(predecessor));
}

Status check_restore(const AttachPlan& plan, uint64_t volume_epoch) {
  const AttachmentRecord& record = plan.header.attachments;
  std::string_view cause;
  if (record.is_attached) {
    cause = "the disk's last owner has not detached it cleanly";
  } else if (!record.restore_point.has_token(plan.predecessor)) {
    cause =
        "it has not ended with exactly one `fencevol detach --saved` of this disk, or the disk "
        "has since been changed or renamed";
  } else if (record.restore_point.volume_epoch != volume_epoch) {
    cause = "`fencevol force` may have discarded writes since its detach";
  } else {
    return {};
  }
  return make_error(ErrorCode::stale,
                    "the disk may not match the state that token {} has saved: {}. Discard that "
                    "state, and attach without --after",
                    format_client_token(plan.predecessor), cause);
}

Task<Status> check_migration(AttachmentClaims& claims, AttachPlan plan) {
  const AttachmentRecord& record = plan.header.attachments;
  const Result<Liveness> liveness = co_await claims.get_liveness(plan.header.id, record.owner);
  if (!liveness) {
    co_return forward_error(liveness);
  }
  if (record.owner.token != plan.predecessor || *liveness != Liveness::live ||
      !record.is_attached) {
    co_return make_predecessor_error(plan.predecessor);
  }
  co_return co_await claims.check_no_holder(plan.header.id, record.successor, "successor");
}

void record_shared_attach(AttachmentRecord& record, const AttachPlan& plan,
                          const AttachmentHolder& holder) {
  if (plan.is_shared_migration()) {
    record.shared_migrations = plan.live_migrations;
    record.shared_migrations.push_back({{.token = plan.predecessor}, holder});
  }
  // These entries name an earlier attachment of the token, which has not ended cleanly.
  std::erase_if(record.shared_migrations, [&](const SharedMigration& migration) {
    return migration.successor.token == holder.token && migration.successor != holder;
  });
  for (SharedMigration& migration : record.shared_migrations) {
    if (migration.source.token == holder.token) {
      migration.source = {};
    }
  }
}

// The owner gets the newest open number, which supersedes every plain client that is open now.
void record_owner(DiskHeader& header, AttachmentHolder holder) {
  AttachmentRecord& record = header.attachments;
  record = {.owner = holder, .is_attached = true, .reset_count = record.reset_count};
  header.count_open(holder.host);
  header.writer.record_grant(header.open_count, holder.host);
}

}  // namespace

Task<Result<AttachmentState>> select_attachment_state(AttachmentClaims& claims, AttachPlan plan) {
  using enum AttachmentState;
  const bool is_shared = plan.header.writer.policy == DiskPolicy::shared;
  if (plan.mode == AttachMode::read_only) {
    co_return read_only;
  }
  if (plan.mode != AttachMode::from_token) {
    co_return is_shared ? shared : owner;
  }
  const bool is_reader =
      co_await claims.has_token_claim(plan.header.id, read_only, plan.predecessor);
  if (is_reader) {
    co_return read_only;
  }
  co_return is_shared ? shared : successor;
}

Task<Status> inspect_shared_migrations(AttachmentClaims& claims, AttachPlan& plan) {
  plan.live_migrations.clear();
  for (const SharedMigration& migration : plan.header.attachments.shared_migrations) {
    if (migration.successor.token == plan.predecessor) {
      co_return make_predecessor_error(plan.predecessor);
    }
    const Result<Liveness> liveness =
        co_await claims.get_shared_liveness(plan.header.id, migration.successor);
    if (!liveness) {
      co_return forward_error(liveness);
    }
    // The source's `detach --migrated` does not say which destination has its memory.
    if (*liveness != Liveness::dead && migration.source.token == plan.predecessor) {
      co_return make_error(ErrorCode::busy,
                           "the disk is in use: token {} of --from has the successor {}. Stop that "
                           "client and run `fencevol detach` on its host, or `fencevol host fence`",
                           format_client_token(plan.predecessor),
                           format_client_token(migration.successor.token));
    }
    if (*liveness != Liveness::dead) {
      plan.live_migrations.push_back(migration);
    }
  }
  if (plan.live_migrations.size() >= SharedMigration::max_count) {
    co_return make_error(ErrorCode::busy,
                         "the shared disk has its maximum of {} migrations without a handover",
                         SharedMigration::max_count);
  }
  co_return {};
}

Task<Status> check_attach_precondition(AttachmentClaims& claims, AttachPlan plan,
                                       uint64_t volume_epoch) {
  const DiskHeader& header = plan.header;
  if (plan.mode == AttachMode::from_token) {
    if (plan.state == AttachmentState::successor) {
      co_return co_await check_migration(claims, plan);
    }
    const bool is_live = co_await claims.has_token_claim(header.id, plan.state, plan.predecessor);
    if (!is_live) {
      co_return make_predecessor_error(plan.predecessor);
    }
  }
  const bool is_restore = plan.mode != AttachMode::from_token && plan.predecessor != ClientToken{};
  const Status restore_status = is_restore ? check_restore(plan, volume_epoch) : Status{};
  if (plan.mode == AttachMode::force || header.writer.policy == DiskPolicy::shared) {
    co_return restore_status;
  }
  std::vector<Task<Status>> checks;
  checks.push_back(plan.state == AttachmentState::read_only
                       ? claims.check_no_owner(header.id, header.attachments)
                       : claims.check_no_owner_or_reader(header.id, header.attachments));
  checks.push_back(claims.check_no_holder(header.id, header.attachments.successor, "successor"));
  checks.push_back(claims.check_no_plain_writer(header));
  if (plan.state == AttachmentState::owner) {
    checks.push_back(claims.check_no_plain_vm(header.id));
  }
  for (Task<Status>& check : checks) {
    if (Status status = co_await check; !status) {
      co_return status;
    }
  }
  co_return restore_status;
}

// A reader's condition ignores the revisions of other readers, but each changes the revision that a
// writer's condition compares.
bool record_attach(DiskHeader& header, const AttachPlan& plan, const AttachmentHolder& holder) {
  AttachmentRecord& record = header.attachments;
  const bool is_unchanged = plan.state == AttachmentState::read_only
                                ? header.writer.grant_revision == plan.header.writer.grant_revision
                                : header.writer.revision == plan.header.writer.revision;
  if (record != plan.header.attachments ||
      (!is_unchanged &&
       (header.writer.policy != DiskPolicy::shared || plan.is_shared_migration()))) {
    return false;
  }
  if (plan.state == AttachmentState::owner) {
    record_owner(header, holder);
    if (plan.mode == AttachMode::after) {
      record.restore_point = plan.header.attachments.restore_point;
    }
    return true;
  }
  if (plan.state == AttachmentState::successor) {
    ++header.writer.revision;
    record.successor = holder;
    return true;
  }
  // A holder without a claim or a reservation could still resume, after an abandoned stop.
  if (record.is_attached) {
    record = {.reset_count = record.reset_count};
  }
  remove_successor(header);
  if (plan.state == AttachmentState::shared) {
    record_shared_attach(record, plan, holder);
    header.count_open(holder.host);  // I6: it may replace a plain client of a stopped host.
  }
  return true;
}

void record_write_grant(DiskHeader& header, const AttachmentHolder& holder) {
  if (header.attachments.successor == holder) {
    record_owner(header, holder);
  } else {
    header.writer.record_grant(header.writer.open_number, holder.host);
  }
}

void record_clean_detach(DiskHeader& header, const AttachmentHolder& holder, bool has_written) {
  AttachmentRecord& record = header.attachments;
  record = {.owner = holder,
            .restore_point = has_written ? RestorePoint{} : record.restore_point,
            .reset_count = record.reset_count};
  ++header.writer.revision;
}

void remove_successor(DiskHeader& header) {
  header.attachments.successor = {};
  header.attachments.source_open_number = 0;
  header.attachments.has_source_writer = false;
  ++header.writer.revision;
}

}  // namespace fencevol
