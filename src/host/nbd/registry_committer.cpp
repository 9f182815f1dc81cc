#include "host/nbd/registry_committer.h"

#include "host/nbd/limits.h"

namespace fencevol::nbd {

RegistryCommitter::RegistryCommitter(EventLoop& loop, ClientRegistry& registry)
    : registry_(registry), commit_timer_(loop.create_timer([this] { start_commit(); })) {}

void RegistryCommitter::on_epoch_start(DiskManager& disks) {
  disks_ = &disks;
  schedule_commit();
}

void RegistryCommitter::schedule_commit() {
  ++requested_count_;
  commit_timer_->start_unless_pending(0s);
}

Task<Status> RegistryCommitter::commit_changes() {
  schedule_commit();
  for (const uint64_t count = requested_count_; finished_count_ < count;) {
    co_await finished_.wait();
  }
  co_return last_status_;
}

// The file comes first, so that a crash in between does not make it look outdated.
void RegistryCommitter::start_commit() {
  registry_.save_file();
  if (disks_ == nullptr) {
    return;
  }
  disks_->save_client_summary(registry_.make_summary(), registry_.list_reserved_disks(),
                              [this, count = requested_count_](Status status) {
                                if (!status && status.error().code == ErrorCode::unavailable) {
                                  commit_timer_->start_unless_pending(metadata_retry_interval);
                                } else if (count > finished_count_) {
                                  finished_count_ = count;
                                  last_status_ = std::move(status);
                                  finished_.notify_all();
                                }
                              });
}

}  // namespace fencevol::nbd
