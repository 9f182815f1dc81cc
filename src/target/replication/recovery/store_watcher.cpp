#include "target/replication/recovery/store_watcher.h"

#include "base/counters.h"
#include "base/log.h"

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
      report_{.state = StoreState::open, .mount_point = store.get_mount_point()},
      unreadable_block_count_(store.get_statistics().unreadable_block_count),
      timer_(context.loop.create_timer([this] { on_timer(); })) {
  member_.set_store_report(report_);
  member_.subscribe(context_.loop, [this](ViewPointer view) { view_ = std::move(view); });
  timer_->start(context_.node.settings.heartbeat_interval);
}

Status StoreWatcher::check_store() {
  Status status = add_error_context("its store is lost", store_.check_presence());
  const StoreState state = status ? StoreState::open : StoreState::lost;
  report_.problem = status ? "" : status.error().message + describe_remedy(status.error());
  report_.is_overwritten = !status && status.error().code == ErrorCode::corruption;
  report_.is_readable = store_.is_readable();
  if (std::exchange(report_.state, state) != state) {
    log_warning("{}", status ? "its store is at its path again" : report_.problem);
  }
  member_.set_store_report(report_);
  return status;
}

Status StoreWatcher::check_may_stop() {
  const Status status = check_store();
  if (status || status.error().code != ErrorCode::not_found) {
    return {};
  }
  const TargetId self = member_.get_target_id();
  // Of two targets that have both lost their stores, the second can restart to get a new one. The
  // view that has both losses also drains the first if its store is overwritten.
  const auto keeps_data = [&](TargetId target) {
    const TargetEntry& peer = view_->get_target(target);
    return target != self && (!peer.is_store_lost || (target < self && !peer.is_drained &&
                                                      view_->get_target(self).is_store_lost));
  };
  if (view_ && std::ranges::all_of(view_->shards, [&](const ShardEntry& entry) {
        return !entry.is_in_sync(self) || std::ranges::any_of(entry.in_sync, keeps_data);
      })) {
    return {};
  }
  return add_error_context("it has the only current copy of a shard", status);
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
  const Status status = check_store();
  if (!status && view_ && !view_->is_in_any_sync_set(member_.get_target_id())) {
    increment_counter<"replication.exit_after_store_loss">();
    context_.runtime.exit_with_error(status.error());
  }
}

}  // namespace fencevol
