// The part of DiskAttachment that maintains the AttachmentRecord of a shared disk.
#include "host/disk/attachment/disk_attachment.h"

namespace fencevol {

Task<Status> DiskAttachment::grant_shared_writes() {
  if (!has_predecessor()) {
    const Result<DiskHeader> header = co_await context_.catalog.record_shared_writer(info_.id);
    co_return header.map([this](const DiskHeader& value) { gate_->apply_record(value); });
  }
  if (Status status = co_await commit_predecessor_writes(); !status) {
    co_return status;
  }
  co_return co_await update_shared_migrations([this](std::vector<SharedMigration>& migrations) {
    std::erase_if(migrations,
                  [this](const auto& entry) { return entry.successor == get_holder(); });
  });
}

// Requires that the source's writes are committed.
Task<Status> DiskAttachment::hand_over_shared_disk() {
  return update_shared_migrations([this](std::vector<SharedMigration>& migrations) {
    // Release 0.3.0 admits several successors. The earlier ones are those of failed migrations.
    bool is_handed_over = false;
    for (size_t index = migrations.size(); index-- > 0;) {
      if (migrations[index].source.token != token_) {
        continue;
      }
      if (std::exchange(is_handed_over, true)) {
        migrations[index].source = {};
      } else {
        migrations.erase(migrations.begin() + static_cast<ptrdiff_t>(index));
      }
    }
  });
}

// The entry has been announced, so a source that takes its stop claim after this test knows of it.
Task<Status> DiskAttachment::check_shared_source() {
  const bool is_running =
      co_await context_.claims.is_shared_source_running(info_.id, plan_.predecessor);
  if (is_running) {
    co_return {};
  }
  co_return make_error(ErrorCode::busy,
                       "token {} of --from has ended during the attach, or its host is stopping",
                       format_client_token(plan_.predecessor));
}

Task<Status> DiskAttachment::record_shared_source() {
  if (position_.state == AttachmentState::shared) {
    co_await context_.claims.acquire_stop_claim(stop_claim_, info_.id, token_);
  }
  co_return co_await update_shared_migrations([this](std::vector<SharedMigration>& migrations) {
    for (SharedMigration& migration : migrations) {
      if (migration.source.token == token_) {
        migration.source = get_holder();
      }
    }
  });
}

Task<Status> DiskAttachment::end_shared_migrations() {
  return update_shared_migrations([this](std::vector<SharedMigration>& migrations) {
    std::erase_if(migrations,
                  [this](const auto& entry) { return entry.successor == get_holder(); });
    for (SharedMigration& migration : migrations) {
      if (migration.source.token == token_) {
        migration.source = {};
      }
    }
  });
}

Task<Status> DiskAttachment::update_shared_migrations(
    Callback<std::vector<SharedMigration>&> update) {
  std::vector<SharedMigration> migrations = gate_->get_attachments().shared_migrations;
  update(migrations);
  if (migrations == gate_->get_attachments().shared_migrations) {
    co_return {};
  }
  const Result<DiskHeader> header =
      co_await context_.catalog.update_header(info_.id, [&](DiskHeader& value) {
        update(value.attachments.shared_migrations);
        ++value.writer.revision;
      });
  co_return header.map([this](const DiskHeader& value) { gate_->apply_record(value); });
}

}  // namespace fencevol
