// A MoveSide as seen by a task that outlives the epoch of its pair, and may be cancelled at any
// time.
#pragma once

#include "host/disk/move/move_table.h"
#include "host/nbd/pair_server.h"
#include "runtime/loop/concurrency.h"

namespace fencevol {

class SideHandle {
 public:
  // `disks` is that of the current epoch of `pair`. The end of an epoch must notify `changes`.
  SideHandle(nbd::PairReference pair, DiskManager& disks, nbd::ChangeNotifier& changes)
      : pair_(std::move(pair)),
        table_(*disks.get_moves()),
        side_(table_.create_side()),
        changes_(changes) {}
  SideHandle(const SideHandle&) = delete;
  SideHandle& operator=(const SideHandle&) = delete;
  // It does not close the side, because the volume of a destroyed host is closed.
  ~SideHandle() = default;

  const nbd::PairReference& get_pair() const { return pair_; }
  // Null once the epoch has ended. The result is valid until the caller suspends.
  MoveSide* get_side() const { return side_.lock().get(); }
  // Fails once the epoch has ended.
  Status check_epoch() const {
    if (side_.expired()) {
      return make_error(ErrorCode::unavailable, "the host was fenced in pair {}",
                        pair_->get_index());
    }
    return {};
  }

  Task<Status> wait_for_epoch_end() {
    while (!side_.expired()) {
      co_await changes_.wait_for_change();
    }
    co_return check_epoch();
  }

  // Runs a member of the side. If this task is cancelled, that one continues.
  template <class Value, class... Parameters>
  Task<Result<Value>> run_task(Task<Result<Value>> (MoveSide::*member)(Parameters...),
                               std::type_identity_t<Parameters>... arguments) {
    const auto result = std::make_shared<Result<Value>>();
    const auto status = std::make_shared<std::optional<Status>>();
    if (MoveSide* side = get_side()) {
      table_.start_task(*side, store_result((side->*member)(std::move(arguments)...), *result),
                        [result, status, &changes = changes_](Status request_status) {
                          *status = std::move(request_status);
                          changes.notify_waiters();
                        });
    }
    while (!*status && !side_.expired()) {
      co_await changes_.wait_for_change();
    }
    if (const Status outcome = status->value_or(check_epoch()); !outcome) {
      co_return forward_error(outcome);
    }
    co_return std::move(*result);
  }

  // The side releases its locks once its tasks have ended. No task may follow.
  void close_side() {
    if (MoveSide* side = get_side()) {
      side_.reset();
      table_.close_side(*side);
    }
  }

 private:
  const nbd::PairReference pair_;
  MoveTable& table_;
  std::weak_ptr<MoveSide> side_;
  nbd::ChangeNotifier& changes_;
};

}  // namespace fencevol
