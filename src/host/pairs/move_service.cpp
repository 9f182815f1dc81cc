#include "host/pairs/move_service.h"

#include "base/backoff.h"
#include "base/counters.h"
#include "base/log.h"
#include "host/pairs/disk_move.h"
#include "host/pairs/request_router.h"
#include "host/pairs/restored_names.h"

namespace fencevol {
namespace {

constexpr Duration collection_interval = 1s;
constexpr Duration poll_interval = 10ms;
constexpr Duration outage_timeout = 10s;
constexpr Backoff settlement_backoff{50ms, 10s};

uint64_t get_volume_epoch(SideHandle& side) {
  return side.get_side()->get_volume().get_view().volume_epoch;
}

}  // namespace

MoveService::MoveService(PairTable& pairs)
    : pairs_(pairs),
      loop_(pairs.get_context().loop),
      changes_(loop_),
      collection_timer_(loop_.create_timer([this] { collect_unsettled_names(); })) {}

void MoveService::start_settlements() {
  pairs_.get_server().get_router().set_unsettled_move_handler(
      [this](const std::string& name, PairIndex pair) { request_settlement(name, pair); });
  collection_timer_->start(collection_interval);
}

Task<Result<MoveProgress>> MoveService::move_disk(std::string name, PairIndex destination,
                                                  Cancellation cancellation) {
  co_return co_await await_callback<Result<MoveProgress>>([&](auto done) {
    tasks_.spawn(run_move(std::move(name), destination, std::move(cancellation)), std::move(done));
  });
}

Result<MoveProgress> MoveService::get_progress(const std::string& name) const {
  const auto found = running_moves_.find(name);
  if (found == running_moves_.end()) {
    return make_error(ErrorCode::not_found, "this host is not moving disk '{}'", name);
  }
  return found->second;
}

Task<Result<MoveProgress>> MoveService::run_move(std::string name, PairIndex destination,
                                                 Cancellation cancellation) {
  if (!running_moves_.try_emplace(name).second) {
    co_return make_error(ErrorCode::busy, "another command is moving disk '{}'", name);
  }
  Sides sides;
  const Status status = co_await prepare_and_move(sides, name, destination, cancellation);
  for (const auto& side : sides) {
    side->close_side();
  }
  if (status && !sides.empty()) {
    // It deletes the source. After a failure, the settlements below do.
    std::ignore = co_await settle_move(name, sides.front()->get_pair()->get_index(), cancellation);
  }
  for (const auto& side : sides) {
    request_settlement(name, side->get_pair()->get_index());
  }
  const MoveProgress progress = running_moves_.extract(name).mapped();
  co_return status.map([&progress] { return progress; });
}

Task<Status> MoveService::prepare_and_move(Sides& sides, std::string name, PairIndex destination,
                                           Cancellation cancellation) {
  RequestRouter router(pairs_, cancellation);
  if (const auto pair = co_await router.acquire_pair(destination); !pair) {
    co_return forward_error(pair);
  }
  const Result<PairIndex> source = co_await router.find_pair(name);
  if (!source) {
    co_return forward_error(source);
  }
  running_moves_.at(name).source = *source;
  if (*source == destination) {
    // In a cluster with one pair, the router does not search.
    const auto entry =
        co_await pairs_.get_pair(*source).get_server().read_name_entry(name, /*is_passive=*/true);
    if (entry && entry->disk_id == 0) {
      co_return make_error(ErrorCode::not_found, "disk '{}' does not exist", name);
    }
    co_return entry.map([](const NameEntry&) {});
  }
  // The rest of an earlier move would keep the name taken.
  const std::vector<std::string> names{name};
  const auto candidates = co_await pairs_.get_name_lookup().find_candidates(names);
  for (const PairIndex pair : candidates.front()) {
    if (Status status = co_await settle_move(name, pair, cancellation); !status) {
      co_return status;
    }
  }
  for (const PairIndex pair : {*source, destination}) {
    if (const auto side = co_await add_side(sides, pair, cancellation); !side) {
      co_return forward_error(side);
    }
  }
  DiskMove move(pairs_, *sides[0], *sides[1], running_moves_.at(name), [&](Task<Status> task) {
    return run_interruptibly(std::move(task), sides, cancellation);
  });
  copying_sides_.insert(&sides);
  const Status status = co_await move.run_move(name, cancellation);
  copying_sides_.erase(&sides);
  co_return status;
}

Task<> MoveService::finish_moves() {
  is_stop_requested_ = true;
  const auto is_reachable = [this](const auto& side) {
    return pairs_.get_pair(side->get_pair()->get_index()).is_reachable();
  };
  const auto can_finish = [&](const Sides* sides) {
    return std::ranges::all_of(*sides, is_reachable);
  };
  for (const TimePoint deadline = loop_.get_time() + outage_timeout;
       std::ranges::any_of(copying_sides_, can_finish) && loop_.get_time() < deadline;) {
    co_await sleep_for(loop_, poll_interval);
  }
}

Task<Result<SideHandle*>> MoveService::add_side(Sides& sides, PairIndex pair,
                                                Cancellation cancellation) {
  RequestRouter router(pairs_, std::move(cancellation));
  const Result<nbd::PairReference> reference = co_await router.acquire_pair(pair);
  co_return reference.map([&](const nbd::PairReference& server) {
    DiskManager& disks = *pairs_.get_pair(pair).get_disks();
    return sides.emplace_back(std::make_unique<SideHandle>(server, disks, changes_)).get();
  });
}

Task<Status> MoveService::run_interruptibly(Task<Status> task, const Sides& sides,
                                            Cancellation cancellation) {
  std::vector<Task<Status>> tasks;
  tasks.push_back(std::move(task));
  tasks.push_back(wait_for_interruption(sides, std::move(cancellation)));
  return race_tasks(std::move(tasks));
}

Task<Status> MoveService::wait_for_interruption(const Sides& sides, Cancellation cancellation) {
  TimePoint reachable_time = loop_.get_time();
  while (!is_stop_requested_) {
    if (Status status = cancellation.check_caller(); !status) {
      co_return status;
    }
    const auto unreachable = std::ranges::find_if(sides, [this](const auto& side) {
      return !pairs_.get_pair(side->get_pair()->get_index()).is_reachable();
    });
    if (unreachable == sides.end()) {
      reachable_time = loop_.get_time();
    } else if (loop_.get_time() - reachable_time >= outage_timeout) {
      co_return make_error(ErrorCode::unavailable, "pair {} is unavailable",
                           (*unreachable)->get_pair()->get_index());
    }
    co_await sleep_for(loop_, poll_interval);
  }
  co_return make_error(ErrorCode::unavailable, "the host is stopping");
}

// The cleanup after the end of any host's epoch finds them.
void MoveService::collect_unsettled_names() {
  collection_timer_->start(collection_interval);
  for (const auto& pair : pairs_.list_pairs()) {
    if (DiskManager* disks = pair->get_disks()) {
      for (const std::string& name : disks->get_moves()->take_unsettled_names()) {
        request_settlement(name, pair->get_index());
      }
    }
  }
}

void MoveService::request_settlement(const std::string& name, PairIndex pair) {
  if (running_settlements_.emplace(name, pair).second) {
    tasks_.spawn(settle_until_done(name, pair), [this, name, pair](const Status&) {
      running_settlements_.erase({name, pair});
    });
  }
}

Task<Status> MoveService::settle_until_done(std::string name, PairIndex pair) {
  for (uint64_t retry_count = 0; !is_stop_requested_; ++retry_count) {
    const Status status = co_await settle_move(name, pair, {});
    if (status) {
      break;
    }
    log_warning("cannot settle the move of disk '{}' yet: {}", name, status.error().message);
    co_await sleep_for(loop_, settlement_backoff.get_delay(retry_count, loop_.get_random()));
  }
  co_return Status();
}

Task<Status> MoveService::settle_move(std::string name, PairIndex pair, Cancellation cancellation) {
  Sides sides;
  const Status status = co_await run_interruptibly(run_settlement(sides, std::move(name), pair),
                                                   sides, std::move(cancellation));
  for (const auto& side : sides) {
    side->close_side();
  }
  co_return status;
}

Task<Status> MoveService::lock_entry(SideHandle& side, uint64_t disk_id, std::string name,
                                     uint64_t move_id) {
  for (uint64_t retry_count = 0;; ++retry_count) {
    const Result<bool> is_locked =
        co_await side.run_task(&MoveSide::try_lock_entry, disk_id, name, move_id);
    if (!is_locked || *is_locked) {
      co_return is_locked.and_then([&side](bool) { return side.check_epoch(); });
    }
    co_await sleep_for(loop_, Backoff{2ms, 200ms}.get_delay(retry_count, loop_.get_random()));
  }
}

// The copy may be unfinished, so no client may find it by its name. It may also be the only one.
Task<Status> MoveService::keep_unverified_copy(SideHandle& side) {
  const CatalogEntry copy = side.get_side()->get_entry();
  const PairIndex pair = side.get_pair()->get_index();
  const std::string new_name = make_labelled_name(copy.name, "unverified", pair, copy.id);
  const Status status = co_await side.run_task(&MoveSide::activate_renamed_entry, new_name);
  if (status) {
    pairs_.get_context().events.record_event(
        "unverified_copy_kept", copy.name,
        fmt::format("a rollback has interrupted its move from pair {}; the copy, which may be "
                    "incomplete, is now '{}'",
                    copy.move->source, new_name));
  }
  co_return status;
}

// Only the mover commits, under the source's lock. What a later holder of that lock reads is
// therefore final, even if it loses the lock afterwards.
Task<Status> MoveService::run_settlement(Sides& sides, std::string name, PairIndex pair) {
  const Result<SideHandle*> first = co_await add_side(sides, pair, {});
  if (!first) {
    co_return forward_error(first);
  }
  const Result<CatalogEntry> found = co_await (*first)->run_task(&MoveSide::read_entry, name);
  if (!found || !found->is_unsettled()) {
    co_return found ? Status{} : forward_error(found);
  }
  const MoveRecord record = *found->move;
  const bool is_source = record.state == MoveState::moved;
  const Result<SideHandle*> second =
      co_await add_side(sides, is_source ? record.destination : record.source, {});
  if (!second) {
    co_return forward_error(second);
  }
  SideHandle& source = is_source ? **first : **second;
  SideHandle& destination = is_source ? **second : **first;
  if (Status status = co_await lock_entry(source, record.source_disk_id, name, record.id);
      !status) {
    co_return status;
  }
  const bool is_committed = source.get_side()->get_entry().id != 0;
  const Result<CatalogEntry> original = co_await source.run_task(&MoveSide::read_entry, name);
  const Result<CatalogEntry> copy = co_await destination.run_task(&MoveSide::read_entry, name);
  if (!original || !copy) {
    co_return original ? forward_error(copy) : forward_error(original);
  }
  Status status = destination.check_epoch();
  if (status && copy->is_unsettled() && copy->move->id == record.id) {
    status = co_await lock_entry(destination, copy->id, name, record.id);
  }
  // The source's epoch may have ended during any wait for the destination.
  if (status = status.and_then([&source] { return source.check_epoch(); }); !status) {
    co_return status;
  }
  // I23: after a rollback, the source may have lost the commit, and the destination the activation
  // or any part of the copy.
  const bool is_source_rolled_back = get_volume_epoch(source) != record.source_volume_epoch;
  const bool is_destination_rolled_back =
      get_volume_epoch(destination) != record.destination_volume_epoch;
  const bool has_copy = destination.get_side()->get_entry().id != 0;
  increment_counter<"move.settled">();
  bool is_copy_incomplete = is_destination_rolled_back && (has_copy || copy->id == 0);
  // Old copies of the destination's stores can lack the header, which precedes the commit.
  if (is_committed && has_copy && !is_copy_incomplete) {
    const Result<DiskHeader> header = co_await destination.run_task(&MoveSide::read_header);
    if (!header) {
      co_return forward_error(header);
    }
    is_copy_incomplete = !header->former_pairs.has_pair(record.source);
  }
  if (is_committed && is_copy_incomplete) {
    // The source is intact, unlike the copy, and nothing remains of any later write.
    status = co_await source.run_task(&MoveSide::activate_entry);
    if (status && has_copy) {
      status = co_await destination.run_task(&MoveSide::delete_entry);
    }
    co_return status;
  }
  // The destination's disk may be the moved one, or an earlier one that `force` has restored.
  if (is_committed && is_destination_rolled_back) {
    co_return co_await keep_unverified_copy(source);
  }
  const bool is_aborted = !is_source_rolled_back &&
                          (!is_destination_rolled_back || original->id == record.source_disk_id);
  if (has_copy && (is_committed || is_aborted)) {
    status = co_await destination.run_task(is_committed ? &MoveSide::activate_entry
                                                        : &MoveSide::delete_entry);
  } else if (has_copy) {
    status = co_await keep_unverified_copy(destination);
  }
  // I26: both stores had the copy before the commit. One that lacks only the activation serves only
  // after `force`, which keeps the copy.
  if (status && is_committed) {
    status = co_await wait_for_floors(pairs_, destination);
  }
  if (status && is_committed) {
    status = co_await source.run_task(&MoveSide::delete_entry);
  }
  pairs_.get_filter_writer(is_committed ? record.source : record.destination).request_rebuild();
  co_return status;
}

}  // namespace fencevol
