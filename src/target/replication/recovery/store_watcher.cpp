#include "target/replication/recovery/store_watcher.h"

#include "base/counters.h"
#include "base/log.h"
#include "target/store/erasure_mark.h"

namespace fencevol {
namespace {

// Longer than the longest delay between two attempts of compaction to read a block.
constexpr Duration read_error_report_time = 15s;

// A truncated or overwritten store may no longer have the data that its peer lacks.
std::string describe_remedy(const Error& loss) {
  const std::string remedy = "; do not stop it: it exits once its peer has all data";
  return loss.code != ErrorCode::corruption
             ? remedy
             : remedy +
                   ". If the resync waits for an unreadable extent, stop it and force the peer";
}

}  // namespace

StoreWatcher::StoreWatcher(const NodeContext& context, TargetMember& member, Store& store)
    : context_(context),
      member_(member),
      store_(store),
      link_(context),
      report_{.state = StoreState::open, .mount_point = store.get_mount_point()},
      unreadable_block_count_(store.get_statistics().unreadable_block_count),
      timer_(context.loop.create_timer([this] { on_timer(); })) {
  const StoreIdentity identity = store.get_identity();
  const Result<FileAttributes> file = context.runtime.inspect_file(context.node.store_path);
  report_.registration = {identity.store_id, file ? file->device_id : 0};
  report_.proposed_checksum_key =
      identity.checksum_key != 0 ? identity.checksum_key : context.loop.get_random();
  link_.create_link();
  is_marked_as_erased_ = has_erasure_mark(context);
  member_.set_store_report(report_);
  member_.subscribe(context_.loop, [this](ViewPointer view) {
    view_ = std::move(view);
    adopt_checksum_key();
  });
  timer_->start(context_.node.settings.heartbeat_interval);
}

Status StoreWatcher::check_store() {
  Status status = store_.check_presence();
  if (!status && status.error().code == ErrorCode::unavailable) {
    if (const std::optional<std::string> link = link_.find_last_link()) {
      status = make_error(ErrorCode::not_found,
                          "{} was deleted or replaced, and its data exists only as {}",
                          context_.node.store_path, *link);
    }
  }
  status = add_error_context("its store is lost", status);
  const StoreState state = status ? StoreState::open : StoreState::lost;
  report_.problem = status ? "" : status.error().message + describe_remedy(status.error());
  report_.is_overwritten = !status && status.error().code == ErrorCode::corruption;
  report_.is_readable = store_.is_readable();
  if (std::exchange(report_.state, state) != state) {
    log_warning("{}", status ? "its store is at its path again" : report_.problem);
  }
  update_erasure_mark();
  member_.set_store_report(report_);
  return status;
}

// The mark of a store that has been replaced at its path would describe another file.
void StoreWatcher::update_erasure_mark() {
  if (std::exchange(is_marked_as_erased_, report_.is_overwritten) == report_.is_overwritten) {
    return;
  }
  const Result<FileAttributes> file = context_.runtime.inspect_file(context_.node.store_path);
  if (!file || file->device_id != report_.registration.device_id) {
    return;
  }
  const Status status =
      report_.is_overwritten ? create_erasure_mark(context_) : remove_erasure_mark(context_);
  if (!status) {
    log_warning("cannot record whether the store is erased: {}", status.error().message);
  }
}

Status StoreWatcher::check_may_stop() {
  const Status status = check_store();
  if (status || status.error().code != ErrorCode::not_found) {
    return {};
  }
  if (view_ && view_->may_close_lost_store(member_.get_target_id())) {
    return {};
  }
  return add_error_context("it may have the only intact copy of a shard", status);
}

// After a failure the next heartbeat tries again.
void StoreWatcher::adopt_checksum_key() {
  if (view_ && view_->checksum_key != 0 &&
      view_->checksum_key != store_.get_identity().checksum_key &&
      !std::exchange(is_adopting_key_, true)) {
    tasks_.spawn(store_.set_checksum_key(view_->checksum_key), [this](const Status& status) {
      is_adopting_key_ = false;
      if (!status) {
        log_warning("cannot change the checksum key: {}", status.error().message);
      }
    });
  }
}

void StoreWatcher::update_read_error_count() {
  const TimePoint now = context_.loop.get_time();
  const uint64_t count = store_.get_statistics().unreadable_block_count;
  if (count > unreadable_block_count_) {
    if (report_.recent_read_error_count == 0) {
      log_warning("reads of store {} fail", context_.node.store_path);
    }
    report_.recent_read_error_count += count - std::exchange(unreadable_block_count_, count);
    last_read_error_time_ = now;
  } else if (now - last_read_error_time_ >= read_error_report_time) {
    report_.recent_read_error_count = 0;
  }
}

void StoreWatcher::on_timer() {
  timer_->start(context_.node.settings.heartbeat_interval);
  update_read_error_count();
  adopt_checksum_key();
  const Status status = check_store();
  if (status && !has_been_current_ && view_ &&
      member_.count_current_shards() == view_->shards.size()) {
    has_been_current_ = true;
    link_.remove_deleted_stores();
  }
  if (!status && view_ && !view_->is_in_any_sync_set(member_.get_target_id())) {
    increment_counter<"replication.exit_after_store_loss">();
    link_.remove_link();
    context_.runtime.exit_with_error(status.error());
  }
}

}  // namespace fencevol
